# honest-split-takes-50s

State: fixed. Rank 1. Harm: availability.

After a split had healed, a few readers of a busy site waited for up to 50 s, while those who asked after them had their pages at once.

**Found by.** The control of [a hostile trial](../fault-runs-0.5.md#hostile-trials), in the simulator.

    wick-lab generate s300.json.gz --routers 300 --seed 11 --split --duration 100s --deadline 60s
    wick-lab sim s300.json.gz --out out --ideal --observe=false --public --warmup 25s --seed 1

**Cause.** Routes were not to blame. All the late pages were of one owner, whose leg crossed a link of 4 Mbit/s. That carries about seven pages a second, and its readers asked for nearly as many.
The heal added a burst. A holder put visitors who had waited for 5 s behind all fresh ones, so those of the burst had one turn in 32 until the load ended.
It depends on which guard the owner draws, as seed 2 shows. That may be why an earlier commit took 3.7 s. We did not bisect.

**Fix.** A visitor that has waited for 12 s goes first, while no more wait than the holder has served in the last 20 s. In a deeper overload that would make every page late, so the newest still go first there.

| Seed | Slowest 0.1% before, s | After | Failed of the 440 pages from before the heal: before | After |
| --- | --- | --- | --- | --- |
| 1 | 46.4 | 18.3 | 150 | 126 |
| 2 | 5.7 | 5.7 | 0 | 0 |
| 3 | 51.5 | 21.7 | 148 | 126 |

The pages that had waited through the split are [more than that leg carries](big-owner-backlog.md), in any order.

On 24 real routers, one site was asked for four pages a second and a burst of 60, with a deadline of 60 s. Each cell is one run, and the first row's machine was saturated.

| The site's links, Mbit/s | Failed of 300: before; after | Slowest, s | Median outside the burst, s |
| --- | --- | --- | --- |
| 2, which is less than is asked | 45; 40 | Never; never | 3.5; 15.6 |
| 2.5 | 11; 0 | Never; 25.5 | 1.5; 7.3 |
| 4 | 0; 0 | 17.6; 14.6 | 0.9; 0.9 |

**Cost.** On a full leg, all readers now share the wait that a few had, so the median rises. With seed 1, that owner's went from 3.6 to 5.4 s.

**Test.** `session.TestABurstIsServedInTimeOnALegThatFreshPagesJustFill` fails without the fix.
