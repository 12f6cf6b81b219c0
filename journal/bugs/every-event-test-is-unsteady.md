# every-event-test-is-unsteady

State: not shown. Rank 2. Harm: checks.

The lab's test of every kind of event failed in 2 of about 110 runs, before [a mend](../unsteady-tests.md#every-kind-of-event) whose effect was close to chance.

**Found by.** A review of the project's history, by a model.

**The try.** It passed 8 runs of 8 at 9ba3d34, on five cores that also ran a simulation and four other meshes. Eight runs cannot rule out a rate of 1 in 55. On one core that three copies share it used to fail every time, and that was not tried again.

At ea0a1283 it passed 94 runs of 94, on eight cores that other tests kept full. A rate of 1 in 55 would give that one time in six, so it is still not ruled out.

**Test.** `run.TestEveryKindOfEventOnTwoMachines`, unchanged.
