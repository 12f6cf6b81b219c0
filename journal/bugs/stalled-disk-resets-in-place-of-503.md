# stalled-disk-resets-in-place-of-503

State: fixed. Rank 3. Harm: availability.

A reader who had waited for a stalled disk was now and then cut off, in place of getting 503.

**Found by.** One failed run of the tests of package `folder`. The cause is by reading.

**Cause.** A request that was given up woke its errand, which could begin a refusal of its own just before the request looked whether a reply had begun.

**Fix.** An errand that was given up writes nothing.

**Cost.** None.

**Test.** `folder.TestAnErrandThatWasGivenUpBeginsNoReply`.
