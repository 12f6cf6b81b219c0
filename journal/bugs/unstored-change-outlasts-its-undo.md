# unstored-change-outlasts-its-undo

State: open. Rank 3. Harm: wrong answer.

If your first router's disk is full or hangs while you change a file, and you undo that change while the router is off, the site goes on serving it from a second router until you run `wick confirm`, as `wick status` asks.

**Found by.** [The model of second routers](../replica-model.md), in seed 9,205,489. The test below has real folders. It was not run with real routers.

**Cause.** The second router has an entry that the first never stored. When the first returns, its folder is just as its directory has recorded it, and its follower has something later.
That is also what a snapshot of the whole disk looks like, and then the later file is the right one.

**Why it is not fixed.** A disk that takes no write raises no [mark](../sealed-copies.md#noticing-a-snapshot), so friends cannot tell the two apart.

| Attempt | Why it fails |
| --- | --- |
| Tell followers only what is stored | A full disk then stops every edit. `holders.TestAFullDiskIsNotTakenForAnOldOne` has edits go on |
| Refuse each path of which a follower has a later version | Every file that has changed since a snapshot is then down. `holders.TestAnOldDiskIsNoticedThoughTheLostOneWasFull` plays this very story as an old disk, and wants the later file served |
| Go by the dates of the file and its directory | A folder that is copied back has [new dates too](undated-restore-passes-for-an-undo.md) |

None was built.

**It is no limit.** A review agreed that the two histories look alike, but found a design that gives no wrong answer in either. The first holder knows which of its entries it has stored, and could tell its followers.
After a return, only paths whose later entry was never called stored would be refused until `wick confirm`. An ordinary snapshot would keep its files up, except one that follows a full disk. That was not built either.

**Test.** `holders.TestAFileThatIsDeletedAfterItsEntryWasLostStaysDeleted`, which is expected to fail. It also checks that the status tells, and that confirming ends it.
