# ci-leaves-out-failing-plans

State: fixed. Rank 2. Harm: checks.

CI played only the audit's shortest plan. Followers, mixed releases, overloaded links and returns behind slow lines were audited only when somebody ran those plans, so a change could break them unnoticed.

**Found by.** A review of the project's history, by a model.

**How it showed.** `.ci/run` had none of `rough`, `overload`, `return`, `followers` and `upgrade-followers`, each of which has failed at some commit.

**Cause.** These plans take minutes each, and judge real routers by the clock. Some still fail by open bugs, and others fail when the machine is busy.

**Fix.** The step `audit` plays those five side by side, with `steady` and the new plans [`clients` and `disks`](../audit-habits.md). `overload` and `return` are played whole, and the others with the same faults in less time. No check is left out. A breach that looks like one of a few open bugs is [printed under that bug's name](../figures/audit.md#known-bugs), and fails the step as soon as the bug is closed.

**Tried and failed.** In 100 s and in 145 s, the plans with followers gave **revoked** nothing to judge, since no holder had 15 s to hear. They have 170 s. Routers' waiting time divided by their running time was tried as the sign of a starved machine, but it is often above 1 on cores that are mostly idle.

**Elsewhere.** `uneven` is left out, since `rough` has all its faults. `rough` has 12 routers here instead of 24, and so fills its links less. `crowd-300` is a workload of the lab that needs 300 routers, and shows [an open bug](crowd-exceeds-one-leg.md).

`upgrade-followers` needs the last release in git's history, and says so if that is missing. It was out of CI until [the cause of its last failure](cut-off-follower-serves-replaced-file.md) was mended.

**Cost.** Four minutes, which is what the longest plan takes, if there are cores for all at once. With fewer, the plans take turns.

**Test.** `audit.TestCIPlaysEveryPlanThatHasFailed` and `check.TestOnlyABreachThatLooksLikeAnOpenBugIsExpected`. [The runs](../audit-habits.md#runs).
