# restore-forgets-a-takeover

State: fixed. Rank 1. Harm: wrong answer.

If a second router took a site over and gave it back, a restore to that time lacked its pages, and reported success.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** The router that returned dated its lapse from then, and not from when it had been replaced.

**Fix.** It is that of [restore-trusts-a-lost-laptops-gap](restore-trusts-a-lost-laptops-gap.md).

**Cost.** As there.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARestoreIsUnsureOfWhatOnlyALostRouterHad`.
