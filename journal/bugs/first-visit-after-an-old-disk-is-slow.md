# first-visit-after-an-old-disk-is-slow

State: fixed. Rank 2. Harm: availability.

A link that had just been added to a site with a revoked link could be shut out for 30 seconds, if the site's router or its guard restarted around then.

**Found by.** A run of `.ci/run`, in which `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn` failed. That test gives `wick holder join` 3 seconds to hear that an invitation is used up. It failed so in 4 runs of 150, and in 3 of 150 on 0.7.0.

**Cause.** A new link changes the key list in a site's tethers. The old tethers stayed for 30 seconds beside the new ones, so that no reader would find a gap. But both have one seat at a herald, which keeps whichever comes last. A guard that has none is given them all in the order of their hashes, so each herald kept the old list half of the time. Where all three did, the link was let in only when the old tethers ended.

The test's router returns with an old disk, and learns of the invitation's link 17 ms after it has made its first tethers. The 30 seconds ended 2 to 3 seconds into the join, which looked like a slow session.

**Fix.** A tether whose successor takes its seat now stays no longer than it has stood, and 3 seconds at most. Within those a herald can still keep the old list, since nothing on the wire says which is newer. A successor that needs over 3 seconds to reach its herald leaves a gap there, which costs a reader a retry.

**What failed.** Three guesses were wrong: that the answer waits for the next look, that a visit to the router that is off holds it back, and that a reader's two inner keys displace each other. The cause showed once a failure could be [played again from its seed](../seeds.md), with more printed each time.
Four tests did not show it, since they gave a guard the two tethers in their order: links that were added within milliseconds, just after a restart, and during a split of 40 ms or of 10 seconds.
Dropping the old tethers at once was not built, since every added link would then leave a gap.

**Test.** `node.TestANewLinkIsLetInThoughTheGuardRestarts`.
