# steady-downloads-are-reset

State: fixed. Rank 2. Harm: crash or hang.

When about 300 or more downloads from one router are read slowly but steadily, some are reset, although nothing has failed.

**Found by.** An independent test of the clients under faults, by a model.

**How it showed.** On real routers, 70 and 76 of 400 downloads at 10 kB/s were reset within two minutes. Of 300, 2 were with no fault, and 17 after a minute's outage. Of 200, none was.

**Cause.** Downloads begin fast, earn large buffers, and so take the pool past `evictAbove`. `pool.shedMemory` may then evict any visitor that lags by a second. A slow program's socket takes bytes in large steps, many seconds apart, and so its reader seems to lag. An outage counts against it too.

**What the test needed.** On one reader, 400 downloads stayed just below the bound, and 450 that were read every 50 ms lost none. With 450 that are read in pieces of 128 kB, 22 are reset.

**Fix.** Below `maxMemory`, a download is evicted only while some visitor waits for memory. None of the test's 450 is reset.

**Tried and failed.** With that rule for all visitors, a flood of idle streams delayed pages by over a second, so those are still evicted early.

**Cost.** Stalled downloads may hold 88 MiB, which was the bound before too, where they were cut back to 64. The first newcomer then waits for an eviction. A holder that is really full still evicts the slowest.

**Test.** `session.TestAsManyDownloadsAsAHolderHasRoomForGoOnIfTheyAreReadSteadily`.
