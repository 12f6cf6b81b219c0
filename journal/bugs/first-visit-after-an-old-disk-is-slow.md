# first-visit-after-an-old-disk-is-slow

State: not shown. Rank 3. Harm: availability.

Some seconds after a site's router has returned with an old disk, while one router is off and one friend has been removed, a visit to the site now and then takes 3 seconds where it mostly takes under one.

**Found by.** A run of `.ci/run`, in which `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn` failed. That test gives `wick holder join` 3 seconds to hear that an invitation is used up. It fails so in 4 runs of 150, and in 3 of 150 on 0.7.0. The join is refused in every run, but the message then says that the site does not answer.

**Cause.** It is traced in part. With a wait of 60 seconds the right refusal came in all of 109 runs, after 3.8 seconds at most. In the five slow runs that were read, both visits of the first look took 2.6 to 2.9 seconds, against 0.7 in a quick one. So the time goes into opening the session. Where the hello waits is not known.

**What failed.** Two guesses were wrong: that the answer waits for the next look, and that a visit to the router that is off holds it back. The test's wait is left at 3 seconds, since a longer one would hide the delay. The test has no seed, so a failure cannot be played again.
