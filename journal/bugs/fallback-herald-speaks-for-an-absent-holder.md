# fallback-herald-speaks-for-an-absent-holder

State: fixed. Rank 2. Harm: wrong answer.

If a site's program ran on only one of its two routers, and that one was cut off for over 10 s, a reader could be told that the port is closed.

**Found by.** Repeated runs of the test below. It failed 9 of 16, and 1 of 16 with two changes undone by which a reader asks an absent holder more often.

**Cause.** The reader waited for the picks that were silent, until the holder that had refused answered those too. Such late hellos go to the fallback heralds. We infer from the fix that these knew only that holder, and so led every pick to it.

**Fix.** After a refusal, a reader keeps to the beacon's heralds while one of them says that a holder is away. A herald of the beacon that has never met the absent holder could by our reading do the same, but no run showed that.

**Cost.** Such a reader does not find a holder that only the fallback heralds know.

**Test.** `e2e.TestAPortIsNotCalledClosedWhileItsOnlyHolderIsOutOfReach`, unchanged, passes 64 runs of 64 with the fix.
