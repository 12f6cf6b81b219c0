# old-disk-waits-for-every-follower

State: fixed. Rank 3. Harm: availability.

If a first router's disk was put back while all its second routers were away, readers could be refused until every one of those was back.

**Found by.** The audit's plan `merges` on a fresh seed, 573364221, with 4 of 500 readings refused.

**Cause.** One follower that may serve is enough to confirm an old disk. But after an edit on that disk, its own signpost had stopped them all.

**Fix.** The first holder remembers which signpost it has posted over. A follower that had acknowledged that one has all that was published in the lost time, and confirms it.
One that has missed a change still confirms nothing, since its files are known to be old.
For its first 25 s in the mesh, such a holder also has readers wait for the files that it cannot vouch for, since a follower may still be catching up.

**Cost.** If no follower comes, those refusals and the pages of folders are up to 19 s late.

**Tried and failed.** A slow first meeting was suspected. With one follower, that took 0.6 to 1.4 s in 24 runs in virtual time.
The first version forgot that signpost when a late friend told of the old disk again, which failed 1 run of 24.

**Test.** `e2e.TestASiteOnAnOldDiskIsUpOnceAFollowerThatKeptUpIsBack` and `holders.TestAnOldDiskRefusesNoReaderWhileItsFollowerMayBeCatchingUp`.
