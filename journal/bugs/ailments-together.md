# ailments-together

State: not shown. Rank 2. Harm: availability.

With routers that sleep and others that stutter, 165 of 9,098 requests took over 30 s, and one form in each run hung for 66 to 120 s after a kill.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../second-check-of-0.7.md) but on no list of bugs.

**Cause.** Most of the late requests were beside a stuttering router. The forms are not traced.

**Why no test shows it.** **Runs of real routers showed it,** and nobody has yet tried to write a test.
