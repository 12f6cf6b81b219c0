# day-keys-lapse

State: open. Rank 2. Harm: exposure.

A site whose router runs only a few hours a day has no day key on some days. Whoever records readers' first packets then, and seizes that router however much later, can read which links they used.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model. By arithmetic, two hours a day leave about one day in six without a key.

**Cause.** Keys end by the date, but a block's chances to renew them come every 12 hours of running time on average. A deadline would date a restart, and link an owner's blocks. Likewise, a run of under a minute without witnesses erases no old key.

**What to try.** Send no link in a hello that has no day key, which would also mend [wrong dates](wrong-date-keeps-links-readable.md). More chances near the end would bring an owner's beacons closer together, which needs a leak study.

**Test.** `owner.TestARouterThatRunsTwoHoursADayAlwaysHasADayKey`, which is expected to fail.
