# joining-revives-dropped-program

State: fixed. Rank 1. Harm: exposure.

A router that had lost a site to another, and then joined as its follower, published its old programs again, even those that had been taken off since.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A site moved from a laptop to a box, where its wiki was dropped and the block made public. After `holder join` on the laptop, a reader with no secret got the wiki, in 2 runs of 2.

**Cause.** Joining made the block held again and dropped only its folders. A rekey and a restore pause the ports in that case, and this third way back did not.

**Fix.** If the first answer after joining brings another claim than the router had, its ports are paused, and `holder join` lists them.

**Elsewhere.** The same rule covers a holder that was set up by hand, and frees port 80 for the copy. A follower that stays one through a rekey keeps the programs that its own member published.

**Cost.** A follower that is invited again after a takeover needs `block resume` for its own programs.

**Test.** `home.TestAFormerFirstHolderThatJoinsPausesItsPrograms`. The script passed once, and once with its control.
