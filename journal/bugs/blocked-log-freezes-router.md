# blocked-log-freezes-router

State: fixed. Rank 2. Harm: crash or hang.

With its log blocked and its descriptors short, one `wick status` froze the whole router.

**Found by.** An independent test of problems that others have reported of similar programs, by a model.

**How it showed.** `status` hung, and friends saw the router as down, also after the shortage had ended.

**Cause.** A line was logged under a lock that the status took while it held the router's own lock.

**Fix.** The log goes through a queue of 256 KiB, so no line waits for it. Lines beyond that are dropped and counted.

**Tried and failed.** Nothing.

**Elsewhere.** A blocked log also kept the router from stopping. It now waits 2 s for the log at most.

**Cost.** A log that stays blocked loses lines.

**Test.** `cli.TestARouterRunsAndStopsWhateverBecomesOfItsLog`, which fails without the queue, and `logqueue.TestABlockedLogHoldsNobodyUpAndSaysWhatItLost`. The finder's script passed in two runs, and in one with its trigger left out.
