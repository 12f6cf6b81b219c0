# The release at full size

## The question for many machines

What are the waits of the release itself among 9,000 real routers? The [last runs](what-the-tail-is.md#at-full-size-again) were of an earlier commit, lost three machines' records, and used better machines than 0.4.0's did.
One machine holds 600 routers, whose paths are shorter and whose busiest owner has a fifteenth of the readers. The steady workload's tail depends on the draw of that owner's leg, so it is played three times, and the split and the big owner once each.

## 9,000 real routers

Each run had the best 80 of 86 machines of 8 cores, as 0.4.0's had, whose hosts stole 7 to 9% of their time. All records were gathered, and these are all the runs that we made.
None misdelivered a request, gave a wrong byte, lost a claim or broke another promise.

| Run | Commit | Pages: failed | Median; 99%; 99.9%, ms | 1 MiB; 5 MiB failed | Routers' cores |
| --- | --- | --- | --- | --- | --- |
| [Steady, seed 1](reports/release-steady-1.txt) | 6cb9e386 | 0 of 81,240 | 1,000; 1,381; 2,682 | 0.2; 5.6% | 105 |
| [Seed 2](reports/release-steady-2.txt) | 6cb9e386 | 0 | 997; 1,362; 2,452 | 2.7; 11.0% | 105 |
| [Seed 3](reports/release-steady-3.txt) | b281dad6 | 0 | 990; 1,311; 2,379 | 2.4; 10.9% | 105 |
| 0.4.0's steady run | 7947b54 | 0 | 1,801; 2,441; 4,166 | 2.6; 9.2% | 105 |
| [The split](reports/release-split.txt) | 6cb9e386 | 0 of 108,076 | 1,056; 4,438; 10,604 | 2.2; 13.1% | 183 |
| 0.4.0's split | 7947b54 | 0 | 1,922; 8,180; 22,139 | 3.3% | |
| [The big owner's pages](reports/release-big-owner.txt) | 6cb9e386 | 1 of 2,237 | 1,436; 55,805; 59,589 | | 103 |
| 0.4.0's | 7947b54 | 104 | | | |

**The main figure met its target of 1.4 s three times, but nothing was changed to make it so.** The run before these took 10.6 s because its busiest owner drew a narrow leg, and that can happen again.
It has now happened in one of six steady runs with one round trip. [The static model](leaks-0.5.md) gives that owner a chance of 3%. We infer that the same kind of draw explains why failed downloads differ tenfold between seeds.

The slowest 0.1% misses 2.3 s by 3 to 17%. Those are pages that meet a failure: in seed 1, one router's death cost 51 pages 2.3 s each, and 81 pages make the figure.
[Their causes](what-the-tail-is.md#under-churn) are the 0.55 s to notice a silent link, and the owner's waits before it shows itself to a second guard or friend.

The split's slowest 1% misses 4 s by 11%. It took 2.6 s before the split, 2.5 s during it, 9.1 s in the 15 s after the heal, and 1.7 s later. Pages near the 99th percentile lost 1.8 s of their 4.5 to late and stalled machines, of which 30 were saturated.
[The simulator](what-the-tail-is.md#the-heal), where computing is free, met the target on a kinder split. The run had 319 million routing updates, against 0.4.0's 355.
Of the 20,125 pages that were asked across the cut, which are not scored, 2,407 missed their minute.

The big owner drew a wide leg, and finished 39 pages a second after its return. Its backlog waits behind fresh pages, so the slowest of those took nearly the whole minute, and one more than that.

## Beside 0.4.0 and the first working version

These are 600 real routers on one machine of 32 cores that ran nothing else, with the two builds in turn. Cells are the pages' median and slowest 1% in ms, and the routers' cores.

    wick-lab bench --routers 600 --seed SEED --settle 25s

| Seed | 0.4.0 (7947b54) | 5290a021 |
| --- | --- | --- |
| 115701 | 1,456; 6,205; 5.76 | 824; 1,408; 5.74 |
| 115702 | 1,306; 2,318; 4.17 | 713; 1,073; 4.82 |
| 115703 | 1,381; 2,512; 4.66 | 766; 1,415; 5.72 |
| Pooled | 1,368; 5,345; 4.86 | 761; 1,362; 5.43 |

The median is 0.56 of 0.4.0's. The host kept the machine's processors waiting in both runs of the first seed, and in 0.4.0's second, so the pooled 0.25 for the slowest 1% flatters us. The other two seeds give 0.46 and 0.56. No page failed.

**Routers used 12% more processor time here,** where the aim was none. Three earlier comparisons gave 1, 3 and 7%, and at full size the two are level. We have not found the cause. In the last two seeds the lab's own time for a packet rose by 15 and 20% as well.
Of 1,280 downloads of 1 MiB, 47 failed with 0.4.0 and 50 now. Of 194 of 5 MiB, 28 did and **40** do.

The first working version has no lab, so 0.1.2's (70a1e4c) drove it. That lab makes public blocks, and releases packets 0.5 ms later at each link.

| Seed | 5b4c9a6 | 5290a021, with its own lab |
| --- | --- | --- |
| 126801 | 1,574; 23,936; 6.83, and 5 pages failed | 794; 1,419; 4.82 |
| 126802 | 1,578; 3,605; 7.44 | 819; 1,248; 5.02 |
| 126803 | 1,511; 3,273; 7.26 | 758; 1,185; 4.57 |
| Pooled | 1,552; 16,494 | 787; 1,274 |

We had first let the old lab drive both sides, and a trial with 20 routers passed. With 600 it failed every run of the new build. The last three show why: it cannot add claims in mid-run to a state that the router has migrated.
So the new build was spared that part of the workload, and these six pairs are only a cross-check. No page failed in them.

| Seed | 5b4c9a6 | 0d5b38d1, and 6f19d5d7 in the last three |
| --- | --- | --- |
| 104601 | 1,539; 3,329 | 791; 1,294 |
| 104602 | 1,473; 3,116 | 829; 2,312 |
| 104603 | 1,494; 3,311 | 782; 1,645 |
| 104604 | 1,511; 3,305 | 768; 1,424 |
| 104605 | 1,445; 2,643 | 822; 1,567 |
| 104606 | 1,442; 2,209 | 763; 1,042 |
