# narrowed-line-recovers-late

State: fixed. Rank 3. Harm: availability.

After a line had been narrow for a while, its router could go on sending slowly for up to 16 s. No release had this.

**Found by.** `run.TestARouterAilsAndRecoversInRealAndSimulatedRuns`, which failed once in CI. Many copies of it side by side then showed the tail below.

**Cause.** [The one pacer](../one-pacer.md) waits ever longer before it tries a faster rate, while its cuts keep finding the same one. That suits a line at its usual rate, and not one that is far below it.

**Fix.** While the rate is far below a known uplink, that wait stays at half a second.

| Build | Runs | Median page 5 to 10 s after the recovery: the worst run, ms | Runs over 2 s |
| --- | --- | --- | --- |
| 0.7.0 | 40 | 594 | 0 |
| With the one pacer, in three builds | 96 | 4,025 | 9 |
| With no shared pacer | 40 | 1,120 | 0 |
| With the fix | 80 | 1,031 | 0 |

The test allows 3,333 ms.

**Cost.** A narrowed line is tried more often, and each try puts a little queue into the modem. The tests of pages on narrowed lines still pass. Recovery is still slower than in 0.7.0.

**Tried and failed.** We first blamed [the shorter bursts](shallow-line-is-half-used.md), and then a starved machine. Builds without those bursts had the same tail.

**Test.** `tunnel.TestALineThatHadNarrowedIsSoonUsedAgain`, which fails on seven seeds of eight without the fix.
