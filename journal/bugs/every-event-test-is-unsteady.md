# every-event-test-is-unsteady

State: not shown. Rank 2. Harm: checks.

The lab's test of every kind of event failed in 2 of about 110 runs, before [a mend](../unsteady-tests.md#every-kind-of-event) whose effect was close to chance.

**Found by.** A review of the project's history, by a model.

**The try.** It passed 8 runs of 8 at 9ba3d34, on five cores that also ran a simulation and four other meshes. Eight runs cannot rule out a rate of 1 in 55. On one core that three copies share it used to fail every time, and that was not tried again.

At ea0a1283 it passed 94 runs of 94, on eight cores that other tests kept full. A rate of 1 in 55 would give that one time in six, so it is still not ruled out.

**Another failure.** In a whole run of the checks on an overloaded machine, 60 of 185 fetches failed. The report blamed 51 on the reader's late start, by 9 s, and one of the two machines carried no packet for 10 s.
That machine has the routers that restart on an old and an empty disk, for which the lab syncs many files. We infer that those waited behind builds' writes. The run's logs were not kept.
The tests' routers now have their disks in memory. Their events, limits and seeds are the same, and the package passed 3 runs of 3.

**Test.** `run.TestEveryKindOfEventOnTwoMachines`.
