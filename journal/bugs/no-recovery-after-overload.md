# no-recovery-after-overload

State: closed. Rank 2. Harm: availability.

Thirty seconds after their processor was overloaded, routers once still failed 507 of 1,302 pages.

**Found by.** [A fault script](../fault-runs-0.5.md#the-second-run), which shared six cores with 13 others.

**Cause.** The script measures what one core carries, and later asks for 60% of that. Other load on that core makes this a second overload.

**Tried and failed.** With two cores to itself it passed both of two runs, with none of 1,790 and 2,101 pages failed and a median of 0.1 s. Two runs cannot rule out a rare failure.

**Closed.** Two further runs with two cores to themselves failed none of 1,699 and 1,911 pages.

**Test.** `engine.TestRoutersThatShareACoreKeepFinishingPagesInAnOverload` wants the usual rate right after an overload.
