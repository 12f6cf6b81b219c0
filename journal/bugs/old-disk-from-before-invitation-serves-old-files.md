# old-disk-from-before-invitation-serves-old-files

State: fixed. Rank 1. Harm: wrong answer.

A first router whose backup was from before its second router joined served the old files, even once its friends had told it of that router.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A router that knew of no follower at its start waited for none. And to an edition with no scan, every file was new.

**Fix.** After a directory is put back, any follower that did not join on this disk begins the wait. Folders are served only once the friends who are up have answered, or after 15 s. A disk with no whole scan serves nothing while it waits, and one with no edition then doubts every file in which the follower differs.

**Cost.** A round trip to each friend after a restore. Such a router serves no new file either, until it has met the follower or its member confirms.

**Test.** `holders.TestAnOldDiskWaitsForAFollowerThatFriendsBringBack`.
