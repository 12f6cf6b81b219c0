# hot-split-2-is-slow

State: not shown. Rank 3. Harm: availability.

In all five runs of the workload `hot-split-2`, the slowest 1% of pages took 6.7 to 14 s, and working links were given up.

**Found by.** A review of the journal and the history, by a model, which found it in [the runs on one machine](../one-machine-0.7.md) but on no list of bugs.

**Cause.** Not traced.

**Why no test shows it.** **Runs of real routers showed it,** and nobody has yet tried to write a test.
