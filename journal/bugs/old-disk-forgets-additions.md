# old-disk-forgets-additions

State: open. Rank 2. Harm: lost data.

After an old disk is put back, the ports, friends and invitations that you added since are gone, as are the readers of a block that has no follower, and `config.toml` is as it was. What you took back under 0.3.0 or earlier returns, other than links and claims.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** It was documented. The old disk also went back to fewer legs, to all guards, and to serving while cut off. A follower that had the later readers dropped them at the old disk's word.

**Cause.** The mesh stores that something was taken back, and nothing else of a router. Older releases told it nothing.

**Fix.** In part. Fewer legs, all guards and serving while cut off are now grants, so an old disk learns when they have ended. It may announce the block as before in the moment between catching up and heeding.

A follower now keeps each reader who goes without a revocation, and reminds the first holder. That takes back only a link which its own key makes for that name, so a dishonest follower can invent none. The link is paused until the member resumes it.

No fix can cover all the rest. A command must work with the router stopped or cut off, and what it adds is then on that one disk. The old disk is the same whether or not the command ran, and so is every other router.

**Tried and failed.** The one attempt that was built is the follower's reminder, which brings back only readers, and only where there is a follower.

For a router that is in touch a fix is not impossible, but it needs a new protocol and a new store, and none was built. A sealed copy of its state at its friends was ruled out by reading. If a command waited for that, friends would see when their member claims a block, just as the claim appears. A notice carries 39 bits, and stays on every router for good.

**Elsewhere.** A backup brings ports and readers back, and a reader's name brings the same link back. A follower does not give back a random link, and one of 0.3.1 gives back none. A disk from a line that was itself abandoned has keys that the present disk never had, so it misses their withdrawal.

**Cost.** One notice for each such change of hiding. A follower keeps the name of a reader whom the first holder does not take back, until the next claim.

**Test.** `home.TestAnOldDiskLosesNothingThatWasAddedSince` is expected to fail. `home.TestAnOldDiskLearnsThatItsBlockIsBetterHidden` fails with the fix for legs taken out. `forgotten-readers.txtar` plays the follower on real routers, and `home.TestAnOldDiskRecallsOnlyLinksThatItMadeAndHasNotRevoked` a dishonest one.
