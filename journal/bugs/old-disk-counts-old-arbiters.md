# old-disk-counts-old-arbiters

State: fixed. Rank 2. Harm: wrong answer.

A first router whose disk had been put back counted the arbiters of that earlier time. If the mesh split between those and the present ones, it published an edit while its second router served the version before.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them, in virtual time. No release had this.

**Cause.** A follower drops its old list once the first holder has stored the new one, and a disk that is put back has forgotten that. A first holder that is behind still publishes new files.

**Fix.** Until it has caught up, such a holder needs most of every list that there could be, which is all but one of the doors that it remembers.
Two arbiters that are both newer than its disk remained out of its sight, which [was mended later](old-disk-remainders.md).

**Tried and failed.** To publish nothing past an absent follower from an old disk closes that rest too. But two tests hold such a holder to serving new files in a mesh that is whole, and both failed.

**Cost.** At night, an old disk's new files wait for the follower, the morning or `wick confirm`.

**Test.** `holders.TestAnOldDisksArbitersYieldNoSecondVersion`.
