# dead-blocks-show-a-second-entry

State: fixed. Rank 2. Harm: exposure.

A page that had its reader try eight dead sites made the reader's router use its second entry, which gave observers a second chance to find the reader.

**Found by.** The project's own notes on an earlier release.

**How it showed.** In virtual time, four readers that tried ten dead blocks used six entries between them.

**Cause.** Eight missed blocks were the last resort against an entry that passes controls and drops hellos. A page can choose blocks that will be missed, or that stall.

**Fix.** The rule is gone, and only controls speak against an entry. It served a hostile page far better than a member. A page names eight blocks in a second,
while a member had to try eight different sites within ten minutes, and then got ten minutes at the other entry.

**Tried and failed.** No rule was found that keeps the last resort and takes it from the page. These were argued, and not built.

| Change | Why not |
| --- | --- |
| Count only blocks that have lately answered | The page's author can own eight, and silence them |
| Leave out blocks whose holder is said to be away | The entry can forge that notice, and the author's blocks need not cause it |
| First ping sites that the member has read | Each would see its reader come at a time that the page chose |
| Controls under the names of real blocks | The entry can find out which blocks are public and up, and drop only those |
| Seal real hellos to a random door, as controls are | The entry can cut off whatever goes on after the reply. It also lets one call cause a chain of knocks |

**Elsewhere.** [Controls could be turned against the entry too](swallowed-controls-move-an-entry.md). A guard is judged only by probes, controls and its owner's own pings.

**Cost.** [An entry that tells controls from hellos](choosy-entry-keeps-a-reader-out.md) now keeps its reader from any number of sites. Before, it could do so for seven.

**Test.** `node.TestAPageOfDeadSitesShowsNoSecondEntry` fails without the fix. `reader.TestBlocksThatAreDeadOrStallLeaveTheEntry` replaces two tests of the old rule.
