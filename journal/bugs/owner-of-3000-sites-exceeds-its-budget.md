# owner-of-3000-sites-exceeds-its-budget

State: not shown. Rank 3. Harm: availability.

An owner of 3,000 sites takes up to 181 MiB, where the budget is 128, and a new owner of 300 used up to half a core for ten minutes.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It saw 134 MiB.

**How it shows.** Eight real routers played an owner's life, once for each size. The figures are peaks of all resident memory.

| Sites | Claims | A start just after those | A rekey of all |
| --- | --- | --- | --- |
| 300 | 48 MiB | 52 | 75 |
| 1,500 | 85 | 120 | 174 |
| 3,000 | 163 | 181 | Not finished |

The owner of 3,000 answered 1.4 and 4.9 s after it had caught up.

**Cause.** A profile of the heap at a start had 40 MB in readings of `state.json`. The router, each friend's sealed copy and the check after a catch-up read it whole, side by side. The blocks themselves took about 30 MB.
The time goes to slot keys, which take a millisecond each and 4,300 for a beacon. They get at most half of a core, by design.

**Fixed so far.** Every term that was being derived had room for all its keys, which is 54 MB for the second terms of 300 sites. Those now [go one after another](new-site-waits-behind-other-sites-keys.md), which `slotkey.TestKeysThatAreBeingDerivedTakeLittleMemory` checks.

**What to try.** Let the router's parts share one reading of the state. The vault also goes through all its terms after each job, which was a fifth of the busy router's time with 1,500 sites.

**Why no test shows it.** It takes a whole process with thousands of sites, and its peak depends on when the collector runs.
