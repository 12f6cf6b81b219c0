# old-disk-in-a-split-passes-for-a-restart

State: open. Rank 2. Harm: wrong answer.

A first router whose disk has lost changes, as by a snapshot, takes that for a restart if nothing within its reach has heard of them. Until it meets a second router, the two can serve different versions.

**Found by.** An argument about what two fixes leave: those for [former arbiters](unnoticed-snapshot-counts-old-arbiters.md) and for [changes that were never stored](unstored-change-outlasts-its-undo.md).

**Cause.** Only others can tell a disk that it is old: a follower, a friend's sealed page, a signpost or a notice. If none of these is on its side of a split, it gets just the packets that it would after a restart.

| What the disk has lost | What readers get |
| --- | --- |
| Edits that its followers kept up with, together with the folder | The earlier files at the first router, and the later ones at a second |
| The follower's invitation, or its first list of arbiters | A new edit at the first router, and the version before at the second |
| A list that the follower named after most of the old one had gone out of reach | The same, if the snapshot starts among those doors before they have heard of that |
| A change that a full disk did not take, which the member has since undone | The folder at the first router, and the change at the second. That takes a split, or both routers stopping within 8 s of the change |

**Why no price removes it.** Take any moment at which a first router serves after a restart, and let S be the routers that it has heard by then. Take a snapshot just before that restart, and let S be off instead.
The member then invites a second router and edits, with the help of the other routers. Those are cut off, S returns, and the snapshot is put back. Nothing that the first router can see differs, so it serves again, and the second router has later files.
To prevent that, every two sets of routers with which a site can start and change must overlap. So a start or an edit would need most of the mesh, or one fixed set of routers, and that for every site, since the disk may not know of any follower.
That is [the darkness at night](../nights.md) again, and both sides of a split could no longer serve their own sites, as the third main promise has them do.

| Attempt at a part | Why it was not built |
| --- | --- |
| Never leave a list that is out of reach | It costs [at most 0.6 points of ordinary nights](unnoticed-snapshot-counts-old-arbiters.md). But doors that have gone for good look like doors beyond a split, so the follower would then never serve alone again. One member who [mints doors and closes them](patient-minter-becomes-the-arbiters.md) could do that to every site. The first two rows would stay |
| Leave it only after a day | The same split, a day longer, gives the same two versions |
| Show no change that the first router has not stored | A full disk then stops every edit. It removes only the last row, which leaves the same disks as the first |

**Test.** `replica.TestASnapshotAmongArbitersThatWereLostYieldsNoSecondVersion` has the third row, and is expected to fail.
