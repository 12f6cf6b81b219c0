# feeds-are-not-taken-over

State: open. Rank 3. Harm: availability.

When a site's router is lost, its other router does not finish an event stream, a slow answer without a length, or a request behind a large upload. The first two are reset, and the last waits for its own router.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** The other program must repeat all that the reader already has. Without a length, it gets 25 s for that, since a live feed would never catch up.

**Tried and failed.** Nothing was built, since two promises conflict. This bug's test and `e2e.TestAFeedEndsSoonAfterItsHolderIsLost` both send the same bytes at 2 KiB/s without a length, and lose their holder after 120 KiB. Only a type that any answer may have sets them apart. One wants a reset within 30 s, and the other a wait of 60 s. Waiting for as long as the second answer agrees with the first would end this bug and break **takeover**.
A request behind a large upload cannot move, since its answer would pass for word that the upload has been read.

**Test.** `e2e.TestASlowAnswerWithoutALengthIsTakenOver`, which is expected to fail.
