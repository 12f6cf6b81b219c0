# own-router-refuses-lost-folder

State: fixed. Rank 2. Harm: availability.

When a published folder was gone, its member could not read the follower's copy through their own router, which is how the files are fetched back.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** None of 15 pages came, while other routers got them all.

**Cause.** A router keeps its own visits to a new block to itself, so that it is not seen as the first visitor. Those never reached another holder.

**Fix.** A first holder whose folder is gone sends visitors on while a follower is up, and a visit that would be sent on goes through the mesh.

**Tried and failed.** Sending visitors on was not enough alone: 2 of 15 pages, and then 1 of 60, went round inside the router until they timed out.

**Cost.** In that state the owner's visits to a new block leave its router.

**Test.** `node.TestAnOwnerReachesTheOtherHolderOfANewBlock`, which fails without the second half. `e2e.TestAMemberReadsANewSiteFromItsFollowerOnceTheFolderIsGone` has the whole case, but only takes longer without that half. The finder's script failed once with the first half alone. With both it passed twice with its trigger and once without.
