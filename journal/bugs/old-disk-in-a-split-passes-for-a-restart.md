# old-disk-in-a-split-passes-for-a-restart

State: open. Rank 2. Harm: wrong answer.

A first router on a snapshot takes that for a restart if its computer has been restarted too, and nothing within its reach has heard from it since. Until it meets a second router, the two can serve different versions.

**Found by.** An argument about what the fix for [former arbiters](unnoticed-snapshot-counts-old-arbiters.md) leaves.

**Cause.** After the computer's start, only others can tell a disk that it is old: a follower, a friend's sealed page, a signpost or a notice. If none of these is on its side of a split, it gets just the packets that it would after a restart.

| What the disk has lost | What readers get |
| --- | --- |
| Edits that its followers kept up with, together with the folder | The earlier files at the first router, and the later ones at a second |
| The follower's invitation, or its first list of arbiters | A new edit at the first router, and the version before at the second |

**Why no price removes it.** Take any moment at which a first router serves after a restart, and let S be the routers that it has heard by then. Take a snapshot just before that restart, and let S be off instead.
The member then invites a second router and edits, with the help of the other routers. Those are cut off, S returns, and the snapshot is put back. Nothing that the first router can see differs, so it serves again, and the second router has later files.
To prevent that, every two sets of routers with which a site can start and change must overlap. So a start or an edit would need most of the mesh, or one fixed set of routers, and that for every site, since the disk may not know of any follower.
That is [the darkness at night](../nights.md) again, and the smaller side of a split could no longer serve its own sites.

**Once called a limit.** A model that had not written the argument found no design that tells these two cases from a restart while a site must serve its side of a split.
It refuted two further cases, [lost arbiters](unnoticed-snapshot-counts-old-arbiters.md) and [a full disk](unstored-change-outlasts-its-undo.md), since a wait removes each. Both are fixed.
wick now claims one version only beside old disks that something within reach gives away.

**Open again.** A later review of the limits, by a model, found a design that has not been tried. The two need not be told apart. A first router that knows of a second could wait at every start until that, or its arbiters, have answered.

**Tried and failed.** That design is commit a790b547, and the next one removes it. A first router that had not met a follower since its start served only once most of that follower's arbiters were within reach.
The test below then passed. Of the other tests of `holders`, one failed in its one run: `TestWhatWasPublishedByDayStaysSoAfterARestartAtNight`. The model, whole routers and the audit were not played.

| What stands against it | Why |
| --- | --- |
| Every restart on the smaller side of a split takes the folder down there | The router cannot tell that from a snapshot. It breaks the promise that sites serve their side of a split, for an ordinary fault, to mend a case that also needs a snapshot which no friend gives away |
| The first row is only half mended | If the arbiters are on the snapshot's side, it serves the earlier files to readers who have had the later ones. A follower that keeps up causes no signpost, so the arbiters know nothing of those edits |
| The second row stays | That disk knows of no follower to wait for |

**Refuted in part, and fixed.** The argument says that nothing which the router can see differs. A model that had not written it found that this is false while the computer runs on, as when a file system or a container is rolled back.
The machine's memory now names the last stored changes of each edition, as it already did the state. An edition that lacks those was put back, so that holder catches up first, with no friend's word. That holds for followers too.
It costs two calls of the system for each write of an edition, and no availability. It works only on Linux, and a logout can clear that memory until the next write.

**What stands.** That model could not refute the argument for a snapshot that comes with a start of the computer, as that of a virtual machine does.

| Way | Why it fails |
| --- | --- |
| Wait for the arbiters only after a start of the computer, and only if a friend has not answered either | A power cut both restarts computers and splits the mesh. The folder would be down on the smaller side for that ordinary fault, and both rows would stay in part, as above |
| Have the arbiters know of every edit | That mends the first row whole only with the wait above. Edits would need the arbiters while both holders are together, and the mesh would see the time of each |
| Wait for a second router at every start | It mends the first row whole. But the folder is then down after every restart while the second router sleeps |
| Take a short absence for a restart | A right answer would rest on clocks |

Each needs one of two promises to be given up: that sites serve their side of a split, or that a folder stays up while any of its routers does.

**One more case.** A snapshot from a follower's absence may be put back just after that has returned, before any friend has a later page. The follower's notice then tells it so within 15 s, or the follower stops.
If the follower's machine is paused in those seconds, it does neither in time. That showed in 16 of 125 stories that were aimed at it. A real router [catches up after a pause](../catching-up-again.md), which ends this, but only once in ten minutes.

**Test.** `holders.TestASnapshotInASplitYieldsNoSecondVersion` has the first row, and `replica.TestAFollowerThatIsPausedBesideASnapshotShowsNothingOld` the last case. Both are expected to fail.
`e2e.TestASnapshotThatIsPutBackWithoutARebootServesNothingOldInASplit` has the mended part, and failed 3 runs of 3 without the fix.
