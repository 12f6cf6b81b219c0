# follower-refuses-rivals-too-soon

State: fixed. Rank 3. Harm: availability.

If you edited a file on an old disk, a second router refused that file for a moment when the two met, and a mirror could fail.

**Found by.** The audit's plan `merges` with the seed 283865580, in which 1 of 56 mirrors failed.

**Cause.** Both holders merge at once, so the follower has both rivals a round trip before it hears which the first holder's scan has chosen. It took that for a lasting doubt.
A list did wait for a scan, but that could be one from before the first holder's merge.

**Fix.** A follower's reader waits up to 5 s for that choice. A list that has such rivals waits for one more scan, at either holder.

**Cost.** Where the scan cannot choose, a follower's refusal comes 5 s later, and each list takes two scans until the member has settled it.

**Tried and failed.** Nothing. A page does not ask the first holder for a scan as a list does, since any reader could then time whether that is off. So it is still refused if the scan takes over 5 s.

**Test.** `holders.TestAFollowerRefusesNobodyWhileAnOldDiskSettlesRivalVersions`, which failed 10 runs of 10 before.
