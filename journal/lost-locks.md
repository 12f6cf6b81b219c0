# Friends store the locks that they keep

## The problem

[Slot keys](slot-keys.md) failed [their gate](slot-keys-gate.md), since 0.54 to 0.95% of first pages took two trips, against a limit of 0.5%. Most of that came from locks that were lost:
friends kept them only in memory, and a third of steady routers restart during a night of 16 hours.

## The options

| Option | What it adds to the threat model | Result |
| --- | --- | --- |
| **A friend stores the locks under its own** | A hostile friend of a friend counts as a hostile friend, if the disk of the friend between them is seized too | Chosen |
| A friend passes them to its friends | A hostile friend of a friend counts as one at once, which is about four times as many routers | Not built, since it gives more away and adds messages |
| A friend hands them over at an orderly stop | The same, for the friends of each router that stops | Not built. The gate's restarts are crashes, so it gains nothing there |
| Twice as many beacons | Nothing | Not built. It would halve the figure at best, and double the directory's traffic and the work on keys |
| One value on the disk, under the lock's present value | None | It cannot work. Friends give back only a later value, which must not open it |

So a [deposit](../docs/protocol/slots.md#deposits) has a row for each later hour. A row for each slot of 15 days would take 276 kB for each lock. Hours and four days take 6 kB, and cost a wait of up to an hour when a router and its friend come back together.

## What followed from it

- **A sleeping router must forget its friends' locks too.** Otherwise its memory and a friend's disk would give its own lock back, at the value of the moment when it fell asleep. That also ends an older exposure, in which a sleeping friend's memory counted as a hostile friend.
  The price is that a mesh whose routers all sleep at once loses every lock. No design avoids that, since something has to stay awake to forget.
- **A friend can now tell that a lock was lost,** because it misses its own earlier locks in the answer. Every option above but the beacons shares that. It is listed with [what trips show](bugs/trips-show-which-routers-keep-keys.md).
- A router that may sleep without a warning now has a lock like any other, since it needs one for its deposit. While its disk still has slot keys, it has no lock at all.

## What it gains

The model is the gate's: 300 routers for 21 days, a crash every 1.67 days, 30% of routers on for eight hours a day, and a tenth with an old disk. No constant was tuned, and these graphs are new.
The commit "slotkey: measure three weeks of locks with deposits" has the code. Figures are the percentages of first pages that take two trips.

| Graph | Nights | Before | With deposits | Of those, a lost lock | An old disk without the beacon's keys | Masters that ended |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | Sleep | 0.61 | **0.20** | 0.02 | 0.13 | 0.05 |
| 102 | Sleep | Not run | **0.42** | 0.04 | 0.32 | 0.06 |
| 103 | Sleep | Not run | **0.30** | 0.15 | 0.14 | 0.01 |
| 101 | Shut down | Not run | 0.13 | 0.03 | 0.05 | 0.06 |

On graph 101, lost locks had cost 0.43. Most of what is left comes from old disks, whose sites sign again after 12 hours on average. To sign sooner would show friends which blocks a router has.

## The flood

The gate also found that a flooded site's readers waited 200 ms for nothing, if three sites of one holder were flooded. The block with the fewest hellos waiting went first, so the most crowded one never did. Blocks now take turns.
In the gate's own test, the slowest page at such a site fell from 1,566 to 866 ms, and to 937 on a slow board. Other sites' pages did not change. A slow board whose sites are flooded for long enough to use up its burst can still keep a reader waiting in vain.

A slow board whose 20 sites all sign within a minute is unchanged. It may miss some of their first terms' keys, which costs those sites a trip for up to two days.
