# old-first-holder-serves-below-the-floor

State: fixed. Rank 2. Harm: wrong answer.

A first holder on an old disk served its old files while no follower was up, though the mesh had told it that there were later ones.

**Found by.** The developer of [floors](../floors.md), a model.

**Cause.** It gave way only to a follower that was up.

**Fix.** If the floor shows a lost time, and it has found its folder just as the old disk had stored it, it leaves readers waiting, as a follower does. `status` says so.

**Tried and failed.** Doing so whenever it is set back was weighed and not built. One reader's mirror would then take down any site that was restored from a backup, and so would a folder that is in fact the newest.

**Elsewhere.** With no floor, or with a folder that has changed, it [still serves](follower-alone-serves-old-files.md).

**Cost.** Such a site is down until a follower with the later files is up, or the member brings them back or confirms.

**Test.** `holders.TestAFirstHolderThatTheSignpostShowsToBeOldServesNothing`.
