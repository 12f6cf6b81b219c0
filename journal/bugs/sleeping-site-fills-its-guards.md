# sleeping-site-fills-its-guards

State: fixed. Rank 3. Harm: availability.

While a very busy site is off, its guards keep every reader's hello in memory. At 80 fetches a second that takes about 80 MiB, which brings a router of a large mesh over its budget of 128 MiB.

**Found by.** [The run of 30,000 routers](../full-size-0.7.md#memory), in which two routers took 151 and 155 MiB.

**Cause.** A hello for an owner who is long away waits 30 s at the guard, so that the reader need not send more. Only the limit on all of a router's flows bounds their number.

**Fix.** A guard that has 2,048 splices keeps only 64 hellos for each guest that is away. Of a further one it says what it would have said, and closes the flow. A new value of the notice tells the herald that this is no break, so the herald waits as before, and the reader asks no more often.
The test's 12,000 hellos now leave 2,048 at the guard, which is about 12 MB.

**Not built.** The herald could pass such a hello again when the guest returns. But a holder has only 2,048 places, so the surplus could not have been served then.

**Cost.** A hello that was not kept reaches a holder that returns only with its reader's next, after up to 8 s, or 25 s if the holder was long away. A herald of 0.7.0 gives such a hello up after 10 s, so its reader asks every 8 s.

**Test.** `door.TestHellosForASleepingOwnerDoNotFillItsGuard`.
