# old-disk-in-a-split-passes-for-a-restart

State: open. Rank 2. Harm: wrong answer.

A first router on a snapshot takes that for a restart if nothing within its reach has heard from it since. Until it meets a second router, the two can serve different versions.

**Found by.** An argument about what the fix for [former arbiters](unnoticed-snapshot-counts-old-arbiters.md) leaves.

**Cause.** Only others can tell a disk that it is old: a follower, a friend's sealed page, a signpost or a notice. If none of these is on its side of a split, it gets just the packets that it would after a restart.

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

**What to try.** Wait only if some friend has not answered either, since an answering friend's sealed page gives most snapshots away. That still darkens a router that restarts beside a cut line, so the promise and the audit's check **served** would need a decision first.

**Test.** `holders.TestASnapshotInASplitYieldsNoSecondVersion` has the first row, and is expected to fail.
