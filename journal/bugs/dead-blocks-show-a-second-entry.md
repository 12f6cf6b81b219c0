# dead-blocks-show-a-second-entry

State: open. Rank 2. Harm: exposure.

A page that has its reader try eight dead sites makes the reader's router use its second entry, which gives observers a second chance to find the reader.

**Found by.** The project's own notes on an earlier release.

**Cause.** Many missed blocks are the last resort against an entry that passes tests and drops hellos. A page can choose blocks that will be missed.

**Tried and failed.** Three changes were argued, and none was built. No third entry can be brought in.

| Change | Why not |
| --- | --- |
| Drop the rule | Such an entry could cut a reader off for good |
| Count only blocks that have lately answered | The page's author can own eight, and silence them |
| Leave out blocks whose holder is said to be away | The entry can forge that notice, and the author's blocks need not cause it |

**What to try.** Only a block that the page did not choose can speak for the entry. The reader could first ping public blocks at random, which needs a way to tell that a block is public and up.

**Test.** `reader.TestDeadBlocksThatASiteNamesLeaveTheEntry`, which is expected to fail.
