# ci-leaves-out-failing-plans

State: open. Rank 2. Harm: checks.

CI does not audit folders whose routers run different releases, since that plan often fails. In one run, a follower of a first holder of 0.3.1 served a large file that had been replaced 68 seconds earlier. Upgrade both routers of a site.

**Found by.** A review of the project's history, by a model.

**How it showed.** `.ci/run` had none of `rough`, `overload`, `return`, `followers` and `upgrade-followers`, each of which has failed at some commit.

**Cause.** These plans take minutes each, and judge real routers by the clock. Some still fail by open bugs, and others fail when the machine is busy.

**Fix, in part.** The step `audit` plays the first four side by side, with `steady` and the new plans [`clients` and `disks`](../audit-habits.md). `overload` and `return` are played whole, and the others with the same faults in less time. No check is left out. A breach that looks like one of a few open bugs is [printed under that bug's name](../../docs/audit.md#known-bugs), and fails the step as soon as the bug is closed.

**Tried and failed.** In 100 s and in 145 s, the plans with followers gave **revoked** nothing to judge, since no holder had 15 s to hear. They have 170 s. Routers' waiting time divided by their running time was tried as the sign of a starved machine, but it is often above 1 on cores that are mostly idle.

**Elsewhere.** `uneven` is left out, since `rough` has all its faults. `rough` has 12 routers here instead of 24, and so fills its links less. `crowd-300` is a workload of the lab that needs 300 routers, and shows [an open bug](crowd-exceeds-one-leg.md).

**What is left.** With all plans at once, `upgrade-followers --seed 9 --length 170s` from 0.3.1 failed three runs of four, [each in another way](../audit-habits.md#all-eight-plans-at-once), so it was taken out again.

**Cost.** Four minutes, which is what the longest plan takes, if there are cores for all at once. With fewer, the plans take turns.

**Test.** `internal.TestCIPlaysThePlanThatMixesReleases`, which is expected to fail, `audit.TestCIPlaysEveryPlanThatHasFailed` and `check.TestOnlyABreachThatLooksLikeAnOpenBugIsExpected`. [The runs](../audit-habits.md#runs).
