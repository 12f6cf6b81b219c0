# day-keys-lapse

State: fixed. Rank 2. Harm: exposure.

A site whose router ran only a few hours a day had no day key on some days. Whoever recorded readers' first packets then, and seized that router however much later, could read which links they used.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model. By arithmetic, two hours a day leave about one day in six without a key.

**Cause.** Keys end by the date, but a block's chances to renew them come every 12 hours of running time on average. A deadline would date a restart, and link an owner's blocks. Likewise, a run of under a minute without witnesses erases no old key.

**Fix.** A hello without a box [has no pass](seizure-reads-link-and-path.md), whatever the reader's setting. Keys still lapse, which now costs a reader with `early` a round trip and shows nothing.

**Test.** `session.TestAHelloWithoutADayKeyHasNoPass`. It replaces a test that wanted a key on every day.
