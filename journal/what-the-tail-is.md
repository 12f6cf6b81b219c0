# What the slowest pages wait for

**Problem.** With [one round trip](one-round-trip.md), the median met its target and the tails did not. On 600 real routers the slowest 1% was 0.71 of 0.4.0's, against 0.65.
On 9,000, the split's slowest 1% took 14.4 s, against 4, and the big owner failed a third of its pages.

## Under churn

We traced each hello through its entry, heralds, guard and holder, among 600 simulated routers under tenfold churn.

    wick-lab generate c.json.gz --routers 600 --seed N --churn 10 --blocks-each 1 --duration 60s --deadline 20s --observers 0
    wick-lab sim c.json.gz --out out --seed N --sizes 51200 --warmup 10s --warm --observe=false --ideal --detect 550ms

One cause was a bug: [a shortcut outlived its guard's leg](bugs/shortcut-outlives-its-guard.md). It had 12 of the 29 slowest pages on seed 21, played with real tunnels.
Real routers were then timed in turn on three fresh seeds, with `wick-lab bench --routers 600 --seed SEED --settle 25s`. Cells are the median and the slowest 1%, in ms. No page failed.

| Seed | 0.4.0 | 087a0c84 | Routers' cores |
| --- | --- | --- | --- |
| 93501 | 1,400, 2,733 | 783, 1,453 | 5.07; 4.81 |
| 93502 | 1,450, 2,030 | 815, 1,109 | 4.74; 4.68 |
| 93503 | 1,428, 2,282 | 787, 1,322 | 4.83; 5.23 |
| Pooled | 1,427, 2,337 | 795, 1,263 | 4.88; 4.91 |

That is 0.56 of the median and 0.54 of the slowest 1%. The seeds differ from those that gave 0.69 and 0.71, so part of the gain may be theirs.
Processor time is level here, and was 3% and 7% higher before. Profiles of 60 real routers of each build showed no difference: 64% of their time is the kernel's, mostly waking up.

What remains on five simulated seeds is the price of two rules.

| Cause | A page loses | Why it stays |
| --- | --- | --- |
| An owner's leg breaks | 0.7 to 1.7 s, and up to 4 s if its first hop has no way on | Noticing takes 0.55 s. The owner then waits 0.5 s for the leg before it shows its sites to a second guard, and 2.5 s before it shows itself to a second friend |
| The reader or the owner has just restarted | 4 to 7 s | We infer that it waits for a silent friend, who may know of a newer claim |

## The split and the big owner

We had meant to choose legs by their links' rates, and not by their routers' uplinks. That was a wrong guess: each of the workloads' 41,000 lines runs at its sender's uplink, so the two are the same.

The records of the four real runs show what a leg's width does. A leg is taken to be the cheapest path to its owner's first guard, and its load is the owner's pages with their filler.

| Run | Pages' share of the leg | Owners | Pages | Failed | Median; 99%, s |
| --- | --- | --- | --- | --- | --- |
| Steady, quieter machines | Under 50% | 6,444 | 163,346 | 0 | 1.00; 1.47 |
| Big owner | Under 25% | 6,409 | 128,934 | 0 | 1.02; 1.58 |
| | 25 to 50% | 3 | 4,860 | 0 | 0.98; 1.43 |
| | Over 90% | 1 | 2,237 | 756 | 19; over 60 |
| Split | Under 25% | 6,273 | 104,449 | 0 | 1.19; 6.37 |
| | 25 to 50% | 1 | 703 | 0 | 1.01; 6.27 |
| | 50 to 90% | 1 | 2,009 | 25 | 1.64; over 60 |
| | Over 90% | 1 | 3,667 | 524 | 2.10; over 60 |

So every failed page was at one of three owners whose legs crossed a router of 10 Mbit/s. Both guards behind their first hops did, and the reserve behind the second friend had 25 Mbit/s in all three cases.
Only 40% of the routers that have 25 Mbit/s or more get a leg of over 10. [Each way to choose a wider one](crowded-sites.md#another-search-for-a-wider-leg) names more owners or lengthens all paths, and owners are already named 5.98% of the time, against a limit of 6%.
These workloads give every fetch a body of its own, so [shelves](shelves.md) cannot help them.

We suspected [admission](admission.md), and traced the holder's window in two simulated splits of 600 routers with a slow heal. In one, a leg of 4 Mbit/s carried 3.9 for most of its backlog.
In the other, the leg crossed a link of 10 Mbit/s that the report shows as full.

## The heal

The split misses its target at quiet owners too. Of their 2,932 pages that took over 4 s, 2,473 were asked between 2 s before the heal and 15 s after it. Their slowest 1% was 3.4 s before the split, 3.6 s during it and 2.3 s later.

In the heal's first 3 s, routers exchange 59 million routing updates and 3 GB of records, and the lab runs 14 of them on each core. Its machines were then 82 to 90% busy on average.
The report blames late or stalled machines for 556 of a sample of 847 such pages, failures for 201 and full links for 53.

That is an inference, and the simulator can test it, since computing takes no time there. Our one machine had no room for it at full size, so this was a question for more:
with no shortage of processor time, does the split meet its target at owners whose legs have room?

We shortened the split to 45 s, kept its rival claims, left out the flapping and the downloads, and followed 3,300 blocks, the 100 busiest among them. So its backlog is a fifth of the real one's, and the run is kinder in more ways than one.

    wick-lab sim WORKLOAD --out out --seed N --ideal --detect 600ms --sizes 51200 --warmup 20s --warm --observe=false

| 9,000 simulated routers, at cf617141 | Pages | Failed | Slowest 1%; 0.1%, s | In the 15 s after the heal: median; 1%, s |
| --- | --- | --- | --- | --- |
| Seed 1 | 10,710 | 0 | 1.8; 2.7 | 0.97; 2.2 |
| Seed 2 | 10,595 | 0 | 2.8; 3.6 | 0.99; 3.2 |

So routes, records and legs themselves heal in time. What the real run adds is processor time and the downloads' backlog.

The big owner was played in the same way, with its own load whole (`--blocks 50 --until 180s`). The draw of its leg decides all.

| Seed | Its busiest link | Failed, of 2,237 | Slowest 1% | Pages finished a second after its return |
| --- | --- | --- | --- | --- |
| 1 | 25 Mbit/s | 0 | 3.6 s | 44 |
| 2 | 10 Mbit/s | 672 | Over 60 s | 17.2, which is 70% of the link |
| 3 | 25 Mbit/s | 0 | 4.6 s | 44 |
| 4 | 25 Mbit/s | 0 | 3.5 s | 44 |

0.4.0's real run had 25 Mbit/s, finished 37 a second and failed 104.

## At full size again

Since the last real runs, a window that stayed small and the shortcut have been mended. Only many machines can say whether that brings the steady run's tail within its target, and what is then left of the split's.

Both were played once at 843d17e2, on the best 84 of 112 machines, whose hosts stole 5% of their time. We gave the machines back before noticing that three of them had not been copied.
The reports of [the steady run](reports/tail-steady.txt) and [the split](reports/tail-split.txt) count those readers' fetches as failed. This table leaves them out.

| Pages of the load `main` | Recorded | Failed | Median; 99%; 99.9%, s |
| --- | --- | --- | --- |
| Steady | 78,081 | 478 | 1.00; **10.6**; over 60 |
| Of all owners but the busiest | 75,735 | 0 | 1.00; 1.34; 2.38 |
| Of the busiest | 2,346 | 478 | 2.25; over 60 |
| The split | 104,227 | 0 | 1.09; 5.77; 18.5 |

With lone failures only, the busiest owner failed 790 of 2,504, and the others' slowest 1% took 1.28 s. The report calls that owner's waits a breach of promise 3.

So the tail that we had been following is now within its target of 1.4 s, but **the main figure depends on one draw**. Both of the busiest owner's first guards lay behind a router of 10 Mbit/s, and its reserve again had 25.
That has now happened to the busiest owner in two of five real runs of the steady workload and the split. The static model had given it 6% in the steady one, when guards were drawn from 45 doors and not [32](growth.md). [With 32 it gives 3%](leaks-0.5.md).
In this split no owner's pages took half its leg, and none failed.

Routers used 120 cores in the steady run, on the 81 machines that we have, against 103 before and 105 for 0.4.0. The lab's own time for a packet rose as much, from 14.2 to 17.4 µs, so we take these machines to be slower.
