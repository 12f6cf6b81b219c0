# Owners that keep a flood going

**Gone.** Failures [no longer need a beacon](legs-and-junctions.md).

## Problem

The first run of 9,000 real processes with all 25,000 blocks (commit de09f5a, 115 machines of 8 cores) took 188 s to route everything, and then
never calmed down. Each router sent about 2,400 updates a second, the machines stayed at 90% CPU, and on the one machine that we watched 238
of the first 577 fetches failed. We stopped it 120 s into the workload.

Tunnels were not the cause: that machine's 82 routers logged 21 losses of a friend, all in the first minutes. But updates averaged 74 bytes, so
many carried a beacon. One router's disk showed it: 7,197 blocks were still at their first beacon, and the rest had signed up to 15.

Two rules of the owner assumed that a beacon spreads in seconds. It signed again if its beacon had not come back in 30 s, and replaced a herald
if its tests were lost. A cold start takes longer than that, and each new beacon lengthened everyone's queue.

No simulation had shown it. At 9,000 routers the simulator follows a sample of the blocks and gives computing no time, and the real runs had
either few routers or few blocks. We had seen the cost of a cold start double in a 60-router benchmark, and could not tell it from a busy machine.

## Choice

An owner that sees a flood (over 50 records a second) suspends both rules. It needs no message, and every router sees the same flood. Longer
fixed waits would only move the size at which the storm starts, and slow the answer to a silent herald in a calm mesh.

Replacing heralds that are all out of reach is not suspended, since the 30 s promise rests on it. The price is that whoever floods beacons also
delays the replacement of a herald or guard that drops traffic.

## Result

On the same machines, c9fbc42 routed everything in 97 s and then fell silent. None of 139,568 pages failed under churn. The unit test covers
only what counts as a flood; nothing smaller than the full run reproduces the storm yet.

This rule proved too weak in a split: see [the overload](overload.md#beacons).
