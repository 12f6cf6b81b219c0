# A directory apart from the routes

Figures are from the tests of `internal/core/directory`, on model links of 10 Mbit/s with 25,000 blocks, unless they say "real". Each "without" is the same code with that one thing taken out.

## The problem

In 0.1 a block's record travelled with its route, so every tunnel that came up listed the whole table: 1.5 MB each way ([catch-up.md](catch-up.md)). With routes to doors only,
records need a protocol of their own. It also had to mend three faults. A returning reader sent 29 of 100 requests to a seized holder while a better informed friend was 150 ms away.
Ties compared 8 bytes of a hash. And fetches read the disk under the daemon's lock.

## Finding the differences

Only the last was built.

| Option | Why not |
| --- | --- |
| A log position for each friend | It is wrong after a restore from an old disk, and must be stored for each friend |
| Sums or XORs of hashes, invertible Bloom filters | Members choose what is hashed, so they can make two sets look equal |
| A fixed number of buckets | A member can grind thousands of addresses into one, and each change there then lists them all |
| **A hash tree over address digits, split above 32 names** | Chosen. Nothing is ever removed, so equal sets have equal trees |

| A restart with | Bytes in, leaves of 32 | Leaves of 128 |
| --- | --- | --- |
| No change | 584 | 584 |
| 1 new claim | 3,967 | 11,106 |
| 100 | 165,000 | 826,000 |

An empty disk with five friends catches up in 4.1 s.

| | Records fetched | MB in | MB out |
| --- | --- | --- | --- |
| As built | 25,000 | 12.9 | 1.9 |
| Without waiting for a record that another friend is sending | 31,871 | 15.2 | 2.0 |
| Without the random order of ranges | 25,000 | 18.0 | 1.8 |
| Without leaving out news while catching up | 25,000 | 12.8 | 20.3 |

Real routers use 1.6 s of CPU for that, most of it on signatures. When 19 of 20 started empty on two cores of a busy machine, they took 29 s and 2.4 s of CPU each. Each sent 18 MB, since they also
walk each other's half-filled trees. An earlier run took 46 s and dropped a tunnel. Resting after slow batches, as a router that has caught up does, made it worse: 36 s and 28 MB.

When 25,000 records enter 100 empty routers within 5 s, all agree after 9.5 s. Each fetches 26,257 records and receives 28 MB, since every link carries each name and its acknowledgement.
With 9,000 real routers at ten a core, that took 78 s on a usual machine and 157 s on the slowest (commit 5c30cd4). We did not find out how much of it is signatures, names or rests.
No real mesh claims all its blocks at once, so the lab now fills the disks of a large mesh itself.

## Knowing when we have caught up

Waiting for one's own friends is not enough: the informed friend may be restarting too. Waiting until it has caught up deadlocks when a whole mesh starts, and 0.1 broke that
with half a second of quiet, which is a guess. Levels are a synchroniser, and need no guess: each round trip takes in one more hop.

| Case | As built | Without |
| --- | --- | --- |
| Ten restarting routers lie between us and the informed one | Waits for the rekey | With 2 levels for 16: answers after 155 ms, with the old claim |
| The informed friend's tunnel comes up 2.2 s late | Waits | With no wait for expected friends: answers with the old claim |
| 60 routers start at once, and one disk has a rekey | All have it when they answer, after 1.3 s | With 2 levels: some answer without it |
| Real routers, the case of the 29 requests | 0 of 100 | |

A fixed 3 s was not enough. In the audit a friend 1.2 s away, on a link that lost 5%, came up after 3.3 s, and 110 requests went to a seized holder. The wait now begins anew with each
datagram of a friend's handshake, up to 12 s. With real routers and the informed friend 2 s away, that took the stale requests from 98 of 100 to none. A friend that is silent for the whole 3 s still counts as off.

It has two prices. A router with a friend that is off takes 3 s to start. And a hostile friend can hold up each start for 20 s, or 2 minutes if it keeps bringing valid records.
A router that has caught up stays so when another friend comes up, or that friend could stop it for good by flapping.

## Acknowledgements without questions

An owner must learn that a friend has stored its claim, and may not ask. A bit for each block and friend would have to be stored, or sent again at each start. So whether a claim is
stored became part of its name, and of the digests. Equal digests acknowledge a whole range, and only the exceptions are kept. A cumulative acknowledgement of the news would have been
smaller, but one record turned away in a flood would then hold up all later ones.

## Memory

Whole hashes make an entry 100 bytes, and the index 2.9 MiB. Short hashes would halve that, but each tie would then need a read from the disk, and so would the question whether a claim is outranked.
In a mesh of five, a real router has 5.5 MiB of private memory when empty, and 10.1 to 10.3 after a start with 25,000 blocks. That just misses the aim of 10, before any doors are counted.
The rest of the difference is the collector's headroom and a fragmented heap. Leaves of 512 entries saved 0.4 MiB (commit 1d01982), which did not pay for their code. Forcing a collection after loading saved nothing.

Leaves are copied on write and can be interned by their digest. In `lab/warm`, 200 routers that each learn 200 rekeys in their own order take 43 kB each.

## What we got wrong

- Friends' pulls were first to be served from the cache. A quick answer would have told a friend which sites we read.
- The first version dropped 0.1's rest after slow verifying ([hostile-processes.md](hostile-processes.md)), as if rations had made it needless. A host that takes 2 ms a record then gave a flood 89% of its time.
- Interning cleared the times by which rations judge merit, in tests as well as in the simulator. The test of restless blocks caught it. The simulator still lacks them.
