# ci-leaves-out-failing-plans

State: open. Rank 2. Harm: checks.

CI plays only the audit's shortest plan. Followers, overloaded links and returns behind slow lines are audited only when somebody runs those plans, so a change can break them unnoticed.

**Found by.** A review of the project's history, by a model.

**How it showed.** `.ci/run` has none of `rough`, `overload`, `return`, `followers` and `upgrade-followers`, each of which has failed at some commit. Nor does it play `crowd-300`. The plan `short` is also too brief to catch a false acknowledgement on a full disk, or slow catching up.

**Cause.** These plans take minutes each, and judge real routers by the clock. Some still fail, and others fail when the machine is busy.

**Tried and failed.** Nothing was added, since a step that fails now and then would block every change. Short forms of the plans, judged without the checks of time, are left to try. So are plans with early answers to uploads, connections that are kept alive, followers' disks and interrupted commands, which only Go tests cover.

**Test.** `internal.TestCIPlaysEveryPlanThatHasFailed`, which is expected to fail.
