# unstored-change-outlasts-its-undo

State: fixed. Rank 3. Harm: wrong answer.

If your first router's disk was full or hung while you changed a file, and you undid that change while the router was off, the site went on serving it from a second router until you ran `wick confirm`.

**Found by.** [The model of second routers](../replica-model.md), in seed 9,205,489. The tests below have real folders. It was not run with real routers.

**Cause.** The second router has an entry that the first never stored. When the first returns, its folder is just as its directory has recorded it, and its follower has something later.
That is also what a snapshot of the whole disk looks like, and then the later file is the right one. A disk that takes no write raises no [mark](../sealed-copies.md#noticing-a-snapshot), so friends cannot tell the two apart.

**Fix.** The first holder stores a change before it tells of it. If its disk takes over 2 s, it tells all the same, and says which changes it has stored. A follower keeps that, and passes it on.

- A follower shows an unstored change only while a first holder that has it answers its pings, within the 6 s for which one that returns takes no reader.
- When it brings such changes back, each path that differs from the folder is in doubt. If the first holder also lacks changes that it had stored, its disk was put back, and the later files are served as before.
- The first holder tells nothing, and vouches for nobody, until a scan has judged them. A reader who has waited for such a change gets it only if it still stands. Each of these windows failed a test first.

**Cost.** An edit reaches a follower one write later. While the first router is off, the files that changed since its disk filled up get 503, until it is back or a member confirms. They also wait if that disk is replaced by an old one.

| Tried and failed | Why |
| --- | --- |
| Tell followers only what is stored | Not built. A full disk then stops every edit, for the sake of a record that a scan can make again. `holders.TestAFullDiskIsNotTakenForAnOldOne` has edits go on |
| Refuse each path of which a follower has a later version | Not built. Every file that has changed since a snapshot is then down |
| Go by the dates of the file and its directory | Not built. A folder that is copied back has [new dates too](undated-restore-passes-for-an-undo.md) |
| Let a lone follower serve the change, but give a notice on which the first holder posts a signpost. The commit "replica: put a path in doubt whose later entry the first holder may never have stored" has it | It delays no edit, but the two still served different versions in a split. A review refused that as a limit, since a wait removes it. Needless notices also failed three tests, one of them in 22 of 100 runs |
| Tell at once, and have a lone follower wait for word of the write | Not built. Any crash in the moment after an edit would take that page down |

**Test.** `holders.TestAFileThatIsDeletedAfterItsEntryWasLostStaysDeleted` and `replica.TestAChangeThatWasNeverStoredDoesNotOutlastItsUndo` fail without the fix. The model no longer excuses the case, and 4,000 stories that were aimed at it broke nothing.
Three tests wanted an unstored change served in pasts that a holder cannot tell from this one: `holders.TestAnOldDiskIsNoticedThoughTheLostOneWasFull`, `TestEditionsWaitForNoDiskThatHangs` and one case of `TestAFollowerIsToldOfAChangeAfterALostTime`.
They now want it kept, refused, and served after the member's step.
