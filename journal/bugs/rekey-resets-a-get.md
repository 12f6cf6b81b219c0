# rekey-resets-a-get

State: not shown. Rank 2. Harm: availability.

A page that is requested while its site is being rekeyed is sometimes reset.

**Found by.** An independent record of clients' requests on twelve real routers under faults, by a model. Four runs of this release failed 3 of 390, 1 of 245, 0 of 219 and 0 of 378 such requests. Two runs of 0.5.0 failed 3 of 405 and 0 of 438.

**Cause.** Not traced.

**Tried and failed.** Without the fix of [revoked-connections-linger](revoked-connections-linger.md), three runs still failed 1 of 275, 1 of 211 and 0 of 277.

**Test.** It repeats on real routers, but no test in the project shows it yet.
