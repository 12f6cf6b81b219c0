# pages-move-a-slow-entry-or-guard

State: open. Rank 2. Harm: exposure.

On a line of 256 kbit/s or less, a reader's requests can make an owner change its guard, which gives observers another chance. A site that fills a slow reader's line for over 16 s may still be able to change that reader's entry.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** 32 pictures fill such a line, at the reader or at the owner, in 72 cases each.

| Rule | The entry moved | The guard moved |
| --- | --- | --- |
| Before | 4 | 3 |
| A probe is excused while its leg's sessions get further than it has | 0 | 3 |
| So is a test, while the guard's leg carries sessions | 0 | 2 |

In one more case at the owner, under each rule, the pictures had not all come after four minutes.

**Cause.** A probe waited behind the pages, and a sound leg was condemned. In the two cases that are left, the owner's test of its guard fails. Other routers' legs that cross the narrow link fail at the same time, and the guard's may be among them.

**Fix.** In part: the table's two rules. An excuse lasts 16 s at most, since a dropper could pass one session of its own.

**Tried and failed.** Letting no leg behind another friend count for 1,000 round trips would leave a friend that swallows everything in place for half a minute. [Earlier tries](../mechanism-tests.md#what-the-search-found) have more.

**Cost.** A dropper that lets some sessions through is left up to 16 s later. The tests of `lab/hostile` pass as before.

**Test.** `node.TestAProbeThatWaitsBehindPicturesMovesNoEntry` has the reader's four cases, which fail without the fix. `node.TestPicturesMoveNoEntryOrGuardWhateverTheDraws` plays 24 cases until one fails, which is expected to fail.
