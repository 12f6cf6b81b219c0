# dead-blocks-show-a-second-entry

State: open. Rank 2. Harm: exposure.

A page that has its reader try eight dead sites makes the reader's router use its second entry, which gives observers a second chance to find the reader.

**Found by.** The project's own notes on an earlier release.

**Cause.** Many missed blocks are the last resort against an entry that passes tests and drops hellos. A page can choose blocks that will be missed.

**Tried and failed.** Nothing new. Without the rule, such an entry could cut a reader off for good. No third entry can be brought in.

**What to try.** Count only blocks that answered this reader recently, or for which no herald says that the holder is away.

**Test.** `reader.TestDeadBlocksThatASiteNamesLeaveTheEntry`, which is expected to fail.
