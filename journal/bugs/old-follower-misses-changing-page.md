# old-follower-misses-changing-page

State: fixed. Rank 1. Harm: wrong answer.

A follower of release 0.3.0 never copies a page that changes faster than it can be fetched, and later serves the old one. Upgrading that follower is the fix.

**Found by.** The audit, in its plan `upgrade-followers`, with 26 old readings.

**How it showed.** Six real routers had the first holder behind a line of 16 Mbit/s, and a page of 50 kB changed every 2 s for 70 s. The table has the versions that the follower got, in one run each, with 250 and 500 ms of delay each way.

| First holder | Follower | 250 ms | 500 ms |
| --- | --- | --- | --- |
| 0.3.0 | 0.3.0 | 0 | 0 |
| This release | 0.3.0 | 0 | 0 |
| This release | This release | 5 | 2 |

**Cause.** The first holder's release plays no part. A follower of 0.3.0 asks only for the version that a list names, and drops its pass for each newer list. That this is what the audit met is inferred.

**Fix.** Since 0.3.1 a follower [fetches such a file whole](../editions.md#restless-files). A first holder cannot do that for it without keeping every listed version. In the runs above, this release's follower still went up to 21 and 40 s without a new version.

**Test.** `mirror.TestAFileThatChangesFasterThanItIsCopiedArrives`. The plan with seed 9 had no old reading in one run beside 0.3.0, of 3,452, and none in one run of 0.3.0 alone, of 3,162.
