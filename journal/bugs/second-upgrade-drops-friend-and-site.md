# second-upgrade-drops-friend-and-site

State: fixed. Rank 1. Harm: lost data.

A member who went back to 0.3.0 and added a friend or folder there lost it at the next upgrade, if they had once removed it under 0.3.1.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Seconds after the second upgrade the friend was gone and the site served nothing, and no command said why.

**Cause.** A state of 0.3.0 has no notice keys, so they derive from the router's secret and are the same at every upgrade. The mesh had those notices from the first.

**Fix.** At its first start on such a state, before any tunnel, the router looks among its own stored claims. A notice that is there has come while the older release ran, so the grant moves on to a next derived key. A notice that comes later still counts, as for an old disk.

**Tried and failed.** Nothing.

**Elsewhere.** Lists, agreements and blocks have derived keys too, and take the same path. If the older release never ran with a friend up, or `claims.db` was lost, the grant is still ended, and `status` names it. That is always so after going back from 0.5 to 0.3.0 or earlier, which cannot hear the notices of a mesh that has upgraded. Going back to 0.4.0 is not affected.

**Cost.** An old disk of 0.3.0 that runs under 0.3.0 before it is upgraded keeps what was taken back. It has served that meanwhile anyway.

**Test.** `home.TestASecondUpgradeKeepsWhatWasAddedInBetween`, which fails with the fix taken out. The finder's script passed with and without its trigger, in two runs of each.
