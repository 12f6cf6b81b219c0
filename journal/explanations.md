# Explaining a slow fetch without tracing it

**Problem.** The slowest 1% of pages took 300 ms longer on 9,000 real routers than in the simulator, and some fetches on the real ring were silent for
a minute. The report could only sort fetches by traits, such as their holder's uplink. Starved pages had been found with a throwaway patch that tagged
every flow, which works only where all routers share a process.

| Option | Verdict |
| --- | --- |
| Tag flows in the core, and log them at each hop | Exact, but `wick` would contain a recorder of who reads what. Real routers would also have to pass the tag on the wire |
| Run the lab's own build of every router, with hooks | Not built. The run would no longer measure the program that members install |
| Decrypt the tunnels in the shaper | Impossible: the lab knows the static keys, but not the ephemeral ones |
| Record every line every second | Not built. Lanternwick has 41,000 lines, so a run would have 15 million records |
| Record each machine's worst lines and routers, and infer each fetch's path | Chosen. The simulator uses the very same method, so the two can be compared |

Routers gained only totals: the time that flows of three sizes wait for each friend, the time that datagrams wait to be read, the time lost to the disk and to
admission, and the counts of retries. Those that would show when a member reads or is read are in the status, and not in the metrics.

The queue's figure is a running total of waiting time, and not the queue's length. Pages overtake downloads, so a queue of megabytes says nothing about them.
A flow that has no credit does not count as waiting, or else every hop before a jam would be blamed for it.

## Does it find the truth?

- Each cause is planted in a test. Four are planted in a simulated mesh, and the others in its journal, with decoys.
- Two real machines of 30 routers played a calm workload, while one machine's routers, or its shaper, were stopped three times for 600 ms. The right machine was
  the largest cause for two of the four slowest pages in the first case, and for three in the second. One stopped router was blamed as a slow tunnel.
- As a control, all recorded strains and lateness of two real runs were moved 20 s later. Evidence that explains anything should then explain less.

| Mean ms of the slowest 1% | `medium` | Moved | `islands-600` | Moved |
| --- | --- | --- | --- | --- |
| Full link, slow tunnel | 121 | 3 | 1,789 | 53 |
| Late machines | 448 | 92 | 525 | 202 |
| Stalled machine | 401 | 111 | 536 | 148 |
| Line's buffer | 65 | 40 | 81 | 140 |
| Failure | 1,019 | 1,649 | 1,750 | 3,727 |
| Unexplained | 24 | 486 | 16 | 443 |

So a queue is strong evidence, a quarter of what stalls are blamed for is chance, and a line's buffer means little. A recent failure soaks up whatever has no better cause.

## Wrong guesses

- Heralds seemed unimportant, since requests are too small to queue. Without them, `unexplained: the request` was the commonest verdict on `medium`.
- Any failure on the path in the last 30 s, or during the fetch, was blamed at first. Under churn there nearly always is one: a page that a forger had swallowed
  was put down to a cut half a minute after it began. A failure must now fall where the longest silence starts, or up to 15 s before.
- Flows that wait for a cut link look like a slow tunnel, and so do flows at a router that is stopped. Both are now tried before queues.
- Loss was not blamed for slow requests, because one packet is seldom hit. The planted test failed on a request that was.
- The useful share of a link came out as 124%, when a download that ended on it was counted whole.

## What it found at once

- On the real `islands-600`, the slowest 1% took 4.5 s against the simulator's 2.7. After the cut, a bridge of 50 Mbit/s carried 5 to 22% of its rate while pages waited up to
  4.7 s for it. In the simulator it carried 85 to 95%. The tunnel took the machine's lateness for its own queue.
- On the real `medium`, a quarter of the blocks had three heralds and not eight, because they were announced while the mesh's doors were still opening. The simulator
  waits 6 s before it announces any, and so hid that.
- With the reader alone retrying, a third of the slowest pages' time on `medium` was lost to its two forgers, and one page failed, in the simulator too. Once retries took detours, that was a tenth or less, and none failed.

## The gap at full size

`lanternwick-steady` was played once on 9,000 real routers and 100 machines (b26f024, 220 s), and once in the simulator (a build 13 minutes older, the first 35 s). No page failed in either.

| Mean ms | Median, simulated | Real | Near 99%, simulated | Real |
| --- | --- | --- | --- | --- |
| Wait | 927 | 985 | 1,207 | 1,413 |
| Distance | 689 | 692 | 921 | 836 |
| Padding | 195 | 191 | 204 | 198 |
| Queues, buffers and loss | 13 | 17 | 34 | 79 |
| Late and stalled machines | 0 | 75 | 0 | 283 |
| Unexplained | 26 | 5 | 45 | 9 |

The simulator's tail is long paths, and the real one is late machines. Five machines lost 40 to 49% of their time to their hosts, although they had been calm when the spares were chosen.
Since stalls are partly blamed by chance, the pages were also sorted by their estimated paths alone:

| Pages whose path avoids the latest | Pages | Median | Slowest 1% | 99% of their distances |
| --- | --- | --- | --- | --- |
| 0 machines | 163,346 | 986 | 1,405 | 975 |
| 2 | 136,328 | 970 | 1,298 | 971 |
| 5 | 101,408 | 959 | 1,266 | 962 |
| 10 | 54,772 | 950 | 1,262 | 967 |
| The simulator | 26,008 | 928 | 1,206 | 980 |

So five machines make 140 of the 200 ms. The ordinary machine is 0.5 ms late at each hop, and that fits the rest. An earlier comparison had looked only at the machines of a page's two ends,
and so had cleared the lab. But 38% of pages cross one of those five.
The holder's disk and the reader's admission, which the simulator lacks, were suspects too. They cost under 1 ms on average, even among slow pages.

Of 699 failed downloads, 697 were held up by full links, and 492 by one. The busiest block offers 60 Mbit/s, and its leg crosses a router of 25, between a holder and a guard of 100.

## The ring at full size

The same build played the first 110 s of `islands-9000` once. No page failed, and none was silent for a minute, as some had been in all three runs of 0.2. Those runs have no such
records, so their cause is inferred: the smaller ring had shown tunnels that left a bridge nearly idle, and that was mended in between.

Pages near 99% took 5.0 s. Of that, 2.7 s was distance, 1.4 s late or stalled machines, 0.6 s the cut, and 40 ms all queues. Sorting pages by the machines that they avoid proves nothing here,
because the late machines carry the bridges, and so avoiding them means a short path.

The slowest pages, of 10 to 14.5 s, were crossing the gate when its last bridge was cut. Every route was back after 6 s, and a page then needs 4.2 s to go round the ring. The rest is probably the wait for the reader's next hello.

## A faster simulator

A profile of `islands-600` was flat: AES-GCM 14%, X25519 and hashing 7%, garbage collection 4%, and the rest cache misses in tunnels and flows. Leaving out the tunnels' encryption
would have needed a switch in the core, for a seventh of the time. Nothing was changed.
