# leftover-502s-and-503s

State: open. Rank 2. Harm: availability.

If one of a program's two routers stops while the other is briefly out of reach, a reader can get 502.

**Found by.** A sweep of faults, by a model: one of 315 runs. [Its record](../resets-beside-a-working-holder.md) also has a 503 from a follower whose copy had been emptied, which readers take as final. That one has not been repeated.

**Cause.** After a lost holder, a reader searches for 5 s, since no visitor may learn whether a program has another.

**Tried and failed.** Nothing was built. Searching for 25 s, as for a folder, would delay the error at every lone program's stop, which `e2e.TestAnAnswerBreaksSoonIfItsOnlyHolderStops` forbids.

**Test.** `fetch.TestAProgramsOtherHolderIsFoundHoweverLate` is expected to fail.
