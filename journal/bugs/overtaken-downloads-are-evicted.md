# overtaken-downloads-are-evicted

State: fixed. Rank 2. Harm: availability.

A few dozen long downloads on a full path could make their holder reset some of them, with no fault anywhere.

**Found by.** The audit, in its plan `steady`. It had been put down to [starved routers](starved-routers-refuse-and-reset.md).

**How it showed.** Two of four starved runs lost two and four of 50 downloads. In two further runs that lost none, the holder's pool rose to 52 and 54 MiB, and it evicts from 64.

**Cause.** Links finish transfers one by one, so a download may wait for long with megabytes on their way. It then looked stalled, and downloads that moved could take its part of the holder's 32 MiB again. Those were overtaken in their turn.

**Fix.** At most 16 MiB are used again in that way.

**Tried and failed.** Nothing else was built.

**Cost.** If stalled downloads hold 48 MiB and the pool is still under 64, none is evicted, and others have only the least buffer until those move or end. Readers that acknowledge 4 KiB a second could hold the buffers so before.

**Test.** `session.TestDownloadsThatOvertakeEachOtherAreNotEvicted` loses 8 of 20 without the fix.
