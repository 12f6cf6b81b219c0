# old-disk-port-outlives-unserve

State: fixed. Rank 3. Harm: exposure.

A follower that had been off served a folder that its member had taken down, if the folder was first published after the first holder's disk was copied, and again after that copy was put back.

**Found by.** An independent test of followers, by a model.

**How it showed.** `wick unserve` succeeded with no warning. 55 s later the lone follower served the drafts in 12 of 12 requests.

**Cause.** A port's notice has a random key, which the old disk has lost. Publishing the port again draws another, and the follower waits for the first.

**Fix.** The end of a folder also gives the next notice of a [series](../../docs/protocol/claims.md#notices) that derives from the block's grant, the claim and the port, and followers are told where that will be.
An old disk finds its place in the series by looking in the mesh, when a port is published and when the router has caught up. An offer never names a notice that the mesh has, so a port can be published again.
No follower can work a series out, and it is given in the same way whether or not a block has followers.

**Tried and failed.** Two other ways were weighed and not built. With the series in place of the random key, any folder on that port would pass for the lost one. A last floor would have to come from a site that has just been stopped, and the port's next folder would have to get above it.

**Elsewhere.** `--no-list` had the same mistake, and has a series of its own. Giving a block up already derives its notice from the block's grant.
The series does not help if the port had also been taken down on the lost disk, and the old one both publishes and unpublishes it before its router has ever caught up. The command then says that no friend has stored the change.
A follower of 0.3.1 ignores the series.

**Cost.** The end of a folder or list gives two notices instead of one, each of 333 bytes on every router. Whoever sees both in one second can guess that they belong together, and that a folder has ended somewhere. That was not measured.

**Test.** `home.TestWhatAnOldDiskHasPublishedAgainEndsAtAFollowerThatWasOff` fails without the fix. `home.TestAPortThatALaterDiskHasClosedCanBePublishedAgain` guards it.
`home.TestAnOldCopyLearnsOfEveryWithdrawalFromTheMesh` now counts two notices for a folder and for a list.
