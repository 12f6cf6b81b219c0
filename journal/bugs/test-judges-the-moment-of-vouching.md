# test-judges-the-moment-of-vouching

State: fixed. Rank 3. Harm: checks.

`holders.TestAFirstHolderVouchesForNothingBeforeItHasHeardItsFriends` failed 38 of 360 runs.

**Found by.** Repeating the new tests.

**Cause.** It asked about the moment at which an edit was served, which is just when the first holder stops waiting for its friends. A follower masks its clock by up to half a second, so that moment could fall inside the evidence.
The first guess, that the last word before the restart still held, was wrong: 15 s had passed in every run.

**Fix.** It asks about a time 2 s before that wait ends. It then passed 360 of 360 runs, and failed 20 of 20 with the wait taken out of the product.
