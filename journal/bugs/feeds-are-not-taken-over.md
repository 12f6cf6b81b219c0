# feeds-are-not-taken-over

State: open. Rank 3. Harm: availability.

When a site's router is lost, its other router does not finish an event stream, a slow answer without a length, or a request behind a large upload. The first two are reset, and the last waits for its own router.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** The other program must repeat all that the reader already has. Without a length, it gets 25 s for that, since a live feed would never catch up.

**Fix.** None has been tried, for lack of time. The reader could wait for as long as the second answer gains on the first.

**Test.** `e2e.TestASlowAnswerWithoutALengthIsTakenOver`, which is expected to fail.
