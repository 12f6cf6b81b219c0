# unstored-change-outlasts-its-undo

State: fixed. Rank 3. Harm: wrong answer.

If your first router's disk was full or hung while you changed a file, and you undid that change while the router was off, the site went on serving it from a second router until you ran `wick confirm`.

**Found by.** [The model of second routers](../replica-model.md), in seed 9,205,489. The tests below have real folders. It was not run with real routers.

**Cause.** The second router has an entry that the first never stored. When the first returns, its folder is just as its directory has recorded it, and its follower has something later.
That is also what a snapshot of the whole disk looks like, and then the later file is the right one. A disk that takes no write raises no [mark](../sealed-copies.md#noticing-a-snapshot), so friends cannot tell the two apart.

**Fix.** A follower knows which changes the first holder has stored, mostly from the receipt for its acknowledgement, and says so when it brings changes back.
If the first holder lacks any of those, its disk was put back, and the later files are served as before. Otherwise each such path that differs from the folder is in doubt, and gets 503 until the member confirms or mends it.

That alone failed three aimed stories, in which the two holders did not meet: the first served the folder, and the follower the undone change. So a follower gives a notice once a change has stayed unstored for 8 s.
A first holder that finds this after a start, and cannot meet the follower, posts a signpost. With that, the follower still served the change for the length of one scan when they met again. So the first holder now hands over nothing, and vouches for nobody, until a scan has judged what a follower brought.

**Cost.** After a full disk that is then replaced by an old one, the files that changed meanwhile wait for the member. So may one that changed in the last second before a snapshot was put back. An edit takes no further message.

| Tried and failed | Why |
| --- | --- |
| Tell followers only what is stored | Not built. A full disk then stops every edit, for the sake of a record that a scan can make again. `holders.TestAFullDiskIsNotTakenForAnOldOne` has edits go on |
| Refuse each path of which a follower has a later version | Not built. Every file that has changed since a snapshot is then down |
| Go by the dates of the file and its directory | Not built. A folder that is copied back has [new dates too](undated-restore-passes-for-an-undo.md) |
| Go by the receipt alone | A follower whose own disk is full gets none, and gave needless notices. Two tests that count records failed. The first holder now adds what it has stored to its pings while the receipt says less |

**Elsewhere.** If the notice does not reach the first holder, its disk is [an old one that passes for a restart](old-disk-in-a-split-passes-for-a-restart.md).

**Test.** `holders.TestAFileThatIsDeletedAfterItsEntryWasLostStaysDeleted` and `replica.TestAChangeThatWasNeverStoredDoesNotOutlastItsUndo` fail without the fix. The model no longer excuses the case.
`holders.TestAnOldDiskIsNoticedThoughTheLostOneWasFull` plays the same disks as an old one, and used to want the later file served. It now wants neither version served, the later one kept, and that served once it is copied back.
