# Doors open on routers that stay on

**Problem.** Among 3,000 routers, a door that leaves and returns takes 48,000 packets, and an ordinary router 3,300. In the real run of 30,000, the holder that failed every lost page had a sleeper as its first guard.

**Decision.** A router reckons for what share of the last week it was off, asleep or alone, from the wall clock at each round of ten minutes and at each start. From 10% on it opens no door while the mesh has enough, and opens after the others while it has not.
From 15% on, an open door closes as any spare one does: within a day of running, once the mesh has twice enough. One outage counts for a day at most, which gives 13%, so neither that nor a leap of the clock closes a door.
By arithmetic, a laptop that is off for 16 hours a day passes both marks in its second or third night.

Of 500 simulated routers, 30% slept, and 16 doors counted as enough. For the second column their disks were given a history by hand. Each cell has seeds 1, 2 and 3.

| | No history | With it |
| --- | --- | --- |
| Routing updates, in thousands | 49.3; 49.2; 49.3 | 36.8; 36.6; 36.7 |
| All packets, in millions | 1.44; 1.48; 1.46 | 1.53; 1.49; 1.49 |
| The slowest 1% of 1,059 pages, in seconds | 2.21; 2.26; 2.33 | 2.53; 2.27; 2.17 |

So it saves a quarter of the updates, and pages are no quicker. No page of a site that was awake failed in either column.

| Option | Why not |
| --- | --- |
| Demand a week's history first | An upgrade would close all doors but 256, and a new mesh would have only 128 for a week. So a new router is taken to stay on |
| Admit routers with four friends, so that doors do not become fewer | Not tried. It changes the number of doors in every mesh, and so every leak study |

**Not done.** The lab's warm disks have no such history, so its sleepers still open doors. No leak study has had one either.

**Tests.** `node.TestARouterReckonsItsAbsenceOverRestartsAndSleeps` and `node.TestARouterThatSleepsOpensADoorOnlyWhileThereAreTooFew`.
