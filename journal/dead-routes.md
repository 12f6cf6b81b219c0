# Dead routes that never died

**Partly gone:** its routes to blocks.

## Problem

The second run of `lanternwick-split` with 9,000 real processes (93a1da2, 118 machines of 8 cores) delivered almost nothing from the moment of the split.
We stopped it after 100 s of that. Two signs showed why:

- 85 s into the split, routers had routes to 713 to 829 doors. Only about 400 and 600 were on the two sides.
- Hashing tokens took 44 to 54% of all processor time, nearly all of it for metrics far above the lowest ever heard.

So withdrawn routes were counting up. A repair that has lasted its patience takes what is on offer, and that may be a route whose retraction is
still on its way. The patience was [tuned](repair-waits.md) on routers that pass an update on within a tick. Busy ones take longer, so the dead route ran on ahead
of its retraction, and came round to routers that had finished their repair. Its tokens then kept them busy. There was never a loop, so the loop checker saw
nothing, and the simulator gives computing no time.

It takes little. `TestADeadRouteDiesOutInASlowMesh` adds delay to the links of 1,000 routers without changing their costs. With 60 ms more a hop,
one withdrawal cost 85 updates for each link direction in 15 s, and a fifth of the routers still had the route.

## Options

In that kind of mesh, with two blocks. Figures are updates for each link direction in the first 15 s, when the last route had gone unless noted.

| Rule | 60 ms | 150 ms |
| --- | --- | --- |
| Patience doubles with each relapse (0.1.0) | 85, not gone | 29, not gone |
| Doubt routes 24 above the best ever, after two relapses | 6.4 | 8.9 |
| **The same at 16** | 6.4 | 9.4 |
| The same at 16, after one relapse | 5.6 | 6.3 |

A doubted route is held back for a second or more at each router, while its retraction is not, so the retraction catches up. A dead route is always longer than
the real one was. So a route that comes back after a restart or a heal is not doubted.

Doubt after one relapse is cheaper here. But under steady churn we reckon that one repair in seven is a relapse, and each would add a second at
every hop to the loss of a herald. We chose two.

## What failed

We first tried only longer waits: patience that grows fourfold or goes straight to 20 s, a longer memory for relapses, and longer limits on the repair and on
lingering. With 2,000 routers and 150 ms, none of seven such settings had finished its run after a minute of computing. Waiting longer *in* a repair does
not help, since most repairs end early, by release, and an idle router takes any route at once.

## Hops of up to 2 s

The test also asks that a mesh with 500 ms more a hop, and up to 2 s on some links, be clear in 30 s. At first it was not: 104 of 1,000 routers still had the route.
None of fifteen other fixed settings would do. The one that cleared all three meshes had 15 s of patience at the first relapse. We then raised that case's limit to 45 s, which
was wrong: 30 s is within reach, and the limit is back.

A bare flood crosses that mesh in 4.4 s. But a router retracts only when its last feasible friend has, and updates name no origin, so the floor is the slowest
chain of next hops: 13 hops and 17.1 s. A trace showed where the rest went. The last router began its first repair at 20 s, and by then dead routes were everywhere. Each
router had to be fooled twice more before it doubted, at several seconds a round. Its doubt of 1 s was then shorter than a hop. And when a doubted route was retracted, the next
dead one was taken as soon as the old doubt ran out.

No fixed setting suits quick and slow meshes alike, but a repair can measure its mesh, by how long its first answer takes. Figures are seconds until the last route has gone, with
500 ms. We chose on 24 other meshes, since one mesh's result moves by 4 s at any small change.

| Rule | The test's mesh | Median of 24 others | Of those, over 30 s | Their updates per direction |
| --- | --- | --- | --- | --- |
| 0.1.1 | 36.0 | 33.0 | 15 | 13.3 |
| Patience of 4 to 16 times the first answer, 7 settings | 34.5 to 45.0 | | | |
| A doubt ends when its route is retracted | 32.5 | | | |
| The longest doubt after one relapse, if the first answer took over 300 ms | 34.8 | | | |
| Both, over 300 ms | 29.0 | 23.0 | 1 | 9.0 |
| Both, only over 500 ms | 25.8 | 23.2 | 1 | 9.5 |
| **Both, only over 750 ms** | 27.2 | 24.0 | 2 | 10.2 |
| Both, only over 1 s | 29.2 | 26.0 | 2 | 11.0 |

The price falls on a live route that is much longer than the lost one. In 14 meshes where a second originator survived, with 150 ms, the last router had its route
up to 6 s later with the threshold of 500 ms. With 750 ms it was at most 4 s later, and in most meshes 0 or 1. With hops of 500 ms it was between 4 s sooner and 4 s later. Where first answers take under
750 ms, nothing changes.

We also split the 9,000 routers of `lanternwick-split` in the tests' model of a processor, with 50 blocks, each costing as much as 500. Live routes came back as before: 1.8% were missing after 15 s,
with the rule and without. It took 4.4 million updates in place of 4.7, and at half that speed 5.7 in place of 5.9.

One of the first eight meshes that we tried has a chain of 34 s, and no rule of this kind can clear it in 30.

## Result

On the same machines, c597d33 had 370 to 377 doors on the small side 20 s after the split, and was delivering again.
[The split](full-size-0.1.md#a-split) has the figures.
