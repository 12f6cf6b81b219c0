# leftover-502s-and-503s

State: fixed. Rank 2. Harm: availability.

If one of a program's two routers stopped while the other was briefly out of reach, a reader could get 502.

**Found by.** A sweep of faults, by a model: one of 315 runs. [Its record](../resets-beside-a-working-holder.md) also has a 503 from a follower whose copy had been emptied, which has not been repeated.

**Cause.** After a lost holder, a reader searched for 5 s, since no visitor may learn whether a program has another.

**Fix.** A request whose answer has not begun searches for 25 s, as at a folder. An answer that has begun [does not](late-holder-finishes-no-answer.md).

**Cost.** If a program's only router stops, such a request fails after 25 s, and not 5 s.

**Test.** `fetch.TestAProgramsOtherHolderIsFoundHoweverLate`.
