# old-disk-meets-removed-friend

State: limit. Rank 2. Harm: exposure.

On an old disk, a friend whom you have removed since has a tunnel again until another friend has brought the router up to date. Run `wick friend remove` before you start it. Up to eight routers, drawn at random, can also see that somebody has removed a friend.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** It was documented. Every member could tell the notice by its beacon, which had no heralds and no salt.

**Cause.** The router learns of the removal only through a tunnel, and cannot know which of its friends is the removed one. The notice goes without guards, so that this friend does not learn them.

**Fix.** In part. The notice's beacon is now made as that of any new block. Only the heralds that it names can tell, since no guard comes to them. The tunnel has no fix: the old disk is the same whichever friend was removed, so any first tunnel may be the wrong one.

Since then, a router on a known copy neither reads nor serves until it has had the records of two friends, or of one whom the member confirms, since a lone friend may be the removed one and keep the notice back.
The mark outlasts a restart. A router with one friend waits for nobody. Its legs to its guards, and others' traffic, still pass that tunnel, and two removed friends can vouch for each other.

**Tried and failed.** Pausing every friend of a directory that is known to be a copy was built. The router then never caught up without its member, so it never learnt what had been taken back, and all 20 rows that were played of the table of such commands failed. The member would also have to resume friends before the router could say which one was removed, and snapshots would be missed. To catch those too, every restart would need the member. It was not kept.

**Elsewhere.** A removed friend who is the only one up can withhold the notice, as any only friend can withhold news. A router that has not yet counted the mesh's doors still names no heralds.

**Cost.** In a mesh of over 37,952 blocks the notice takes the work of a new block, about 10 ms. A directory that was copied or moved serves nothing while only one of its friends is up, until `wick friend confirm`.

**A limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Test.** `daemon.TestTheNoticeOfARemovedFriendLooksLikeAnyOther` and `e2e.TestAnOldDiskNeitherServesNorReadsBesideOneFriendWhoMayHaveBeenRemoved` fail without the fixes. `home.TestAnOldDiskNeverMeetsARemovedFriend` is expected to fail.
