# new-signs-unmeasured

State: not shown. Rank 3. Harm: checks.

No leak study scores what arbiters, a depot's uploads or an old disk's shut door show to observers.

**Found by.** A review of the journal and the history, by a model, which found it in [the leak studies of 0.7](../leaks-0.7.md) and [the design of old disks' doors](../doors-of-old-disks.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
