# Timing 0.3 beside earlier releases, and the run on two cores

The figures are in [the manual](figures/releases.md). They are of 48179ff, which lacks the last mends to stopping routers and to outages.

**Which lab.** 0.3's lab cannot drive older routers: it writes version 3 of `state.json`, and they refuse to start. Giving each side its own lab would have mixed in the change of the shaper's tick,
from 1 ms to 0.5. Since 0.3 opens older files, the older lab can drive both sides, and that is what was done.

**The slower downloads.** We tried to show their cause with a build that sets `AllGuards` on every block, but on a shared machine, and all four runs that ended were saturated. They prove nothing.
For the record, seed 8301 failed 7 downloads of 5 MiB by default and 2 with all guards, with packets 11 ms and 1.3 ms late on average. In the worst run, packets were 135 ms late, and two thirds of the pages failed.
The experiment should be repeated on a quiet machine.

**Two cores found two things** that 32 had hidden.

- A router that was asked to stop closed its socket before its resets had left, and the reader then waited three minutes. With twelve copies of the test on four cores, 16 of 74 runs failed. 80cc659 mends it.
- The leak studies' tests took 528 s in one run, and passed Go's limit of 600 s in the next, when other work shared the cores. They are now three packages, with the same tests, seeds and limits.
