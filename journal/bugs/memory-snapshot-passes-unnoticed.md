# memory-snapshot-passes-unnoticed

State: not shown. Rank 2. Harm: wrong answer.

A virtual machine that is put back with its memory can print revoked links as good.

**Found by.** A review of the journal and the history, by a model, which found it in [the design for routers that have not been checked](../unchecked-routers.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
