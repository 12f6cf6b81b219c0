# old-disk-forgets-additions

State: fixed. Rank 2. Harm: lost data.

After an old disk was put back, the ports, friends and invitations that had been added since were gone, as were the readers of a block with no follower, and `config.toml` was as before.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** It was documented. The old disk also went back to fewer legs, to all guards, and to serving while cut off. A follower that had the later readers dropped them at the old disk's word.

**Cause.** The mesh stores that something was taken back, and nothing else of a router. Older releases told it nothing.

**Fix.** Friends keep a [sealed copy](../sealed-copies.md) of the router's friends, ports, readers, holders and settings. An old disk fetches it, and whatever lets somebody in returns paused.

Two earlier fixes stay. Fewer legs, all guards and serving while cut off are grants, so an old disk learns when they have ended. A follower reminds the first holder of readers who have gone without a revocation, which covers the seconds before a page is sent.

**Tried and failed.** A sealed copy was first ruled out by reading: if a command waited for it, friends would see when their member claims a block. The answer is that no command waits. A notice cannot carry an addition, as it has 39 bits and stays on every router for good.

**Elsewhere.** A command must work with the router stopped or cut off, and what it adds is then on that one disk. No design can bring that back. The copy also leaves out nicknames, forwards, agreements and keys, which [the manual](../../docs/old-disks.md) says. What was taken back under 0.3.0 or earlier still returns, other than links and claims. A disk from a line that was itself abandoned has keys that the present disk never had, so it misses their withdrawal.

**Cost.** See [the measurements](../sealed-copies.md#measured).

**Test.** `home.TestAnOldDiskLosesNothingThatWasAddedSince`, `e2e.TestAnOldDiskGetsBackWhatWasAddedSince` and `e2e.TestAnEmptyDiskGetsBackItsFriendsAndItsBlocksParts` fail without the fix. `home.TestAnOldDiskLearnsThatItsBlockIsBetterHidden` fails with the fix for legs taken out. `forgotten-readers.txtar` plays the follower on real routers, and `home.TestAnOldDiskRecallsOnlyLinksThatItMadeAndHasNotRevoked` a dishonest one.
