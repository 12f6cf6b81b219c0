# crowds-plan-fails

State: open. Rank 2. Harm: availability.

In a small mesh, a reader who asks for many pages may get them late or not at all, if its relay's line has become narrow since that router started.

**Found by.** [The audit's plan `crowds`](../audit-0.5.md). With the seed 284409839, 0.5.0 had 499 of 2,515 requests late or failed.

**Cause.** A small mesh opened every router's door, and a router knew the width of its line only if its member had set it. An entry is drawn without regard to width, and all of a reader's pages cross it.

**Fix.** In part. Before its door first opens, a router measures each link by the gap between two pings. If all are under 5 Mbit/s, it opens last, and only while the mesh has fewer than eight doors.
A door that is open stays so, also one that an earlier release opened. But every router measures at each start, and its legs' gauges tell of a thin line. A reader then prefers its other entry behind the same friend, if it has one.
In virtual time, four readers of six had one, and all four moved. A reader must not leave its entry under load, since a site could then move it at will. So a line that narrows while its router runs is [left only under 0.8 Mbit/s](../ailing-routers.md), and not if a token bucket narrows it.

Each figure is one run of the plan, with the time that its routers waited for a processor as a multiple of the time that they ran.

| The two doors on 2 Mbit/s | Late or failed, of 1,800 to 3,300 |
| --- | --- |
| Open | 552 (2.9), 185 (5.1), 57 (2.3), 903 |
| Shut, in a trial that shut the door of every router with one friend | 0, 1 |
| **Shut by measurement** | 0 (6.5), 78 (10.2) |

A third run of the last row stopped after 42 s, when the audit found a router's process gone. No log showed why.

**Tried and failed.** The rule for routers with one friend was not kept: a mesh that grows by invitations has many, and fewer doors make each likelier to be a guard. The tunnel's own first probe gave no rate on real routers, since one answer often covers both its packets.

[Tolls](../tolls.md) do not end it, since they never make a reader draw another entry. Nor does [the one pacer](../one-pacer.md): the test's reader asks for 6 Mbit/s through a line of 2, which no order can carry.
That pacer does learn the narrow rate under load, and could tell the gauges. We did not build that: it would break a leg at a moment that a visitor chooses, and the household's own upload looks the same.

A holder sees only its own leg, and a page fits a flow's first credit. So pages that wait at any narrow router beyond the guard are not [refused in time](../full-legs.md), as those before a full leg are.

**Cost.** Up to five more large packets for each tunnel after a start. A small mesh whose lines are all that narrow has about eight doors.

**Test.** `node.TestACrowdIsServedThoughAReaderHasDrawnANarrowEntry` is expected to fail. No page is late in it if the entry's line is wide. `node.TestNobodyDrawsADoorOnAThinLineWhileThereAreOthers` and `node.TestAReaderLeavesAnEntryThatHasFoundItsLineThin` show the part that is fixed.
