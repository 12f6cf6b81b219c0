# give-up-leaves-unknown-follower

State: fixed. Rank 1. Harm: exposure.

On a disk from before a follower had joined, `wick block give-up` succeeded and that follower went on serving the site.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The first report had no script left, so the case was written again as a test.

**Cause.** The command refuses only for followers that the state lists, and no follower listened for anything that it told the mesh.

**Fix.** The first holder tells its followers the address of a notice that only giving up gives. It derives from the claim and the block's oldest notice key, which an old disk has too. A follower that hears it stops, and keeps its files.

**Tried and failed.** The block's own notice would not do, since `block forget` gives it too, and followers must then carry on.

**Elsewhere.** A follower of 0.3.1 ignores the field and goes on, until a rekey. A holder that was set up by hand is no follower, as the help says.

**Cost.** One more notice for each block that is given up.

**Test.** `home.TestGivingUpStopsAFollowerThatTheDiskDoesNotKnowOf`, which fails with the fix taken out. `unknown-follower.txtar` plays it on real routers.
