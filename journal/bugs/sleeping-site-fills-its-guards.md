# sleeping-site-fills-its-guards

State: open. Rank 3. Harm: availability.

While a very busy site is off, its guards keep every reader's hello in memory. At 80 fetches a second that takes about 80 MiB, which brings a router of a large mesh over its budget of 128 MiB.

**Found by.** [The run of 30,000 routers](../full-size-0.7.md#memory), in which two routers took 151 and 155 MiB.

**Cause.** A hello for an owner who is long away waits 30 s at the guard, so that the reader need not send more. Only the limit on all of a router's flows bounds their number.

**Tried and failed.** Nothing was built. A guard that merely closed the surplus would make those readers retry, which costs the whole mesh more than the wait does.

**Test.** `door.TestHellosForASleepingOwnerDoNotFillItsGuard`, which is expected to fail.
