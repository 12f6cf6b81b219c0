# Long, lossy lines

Such a line now gets [parities, and a rate that whole round trips bear out](#parities-and-a-bound-on-the-rate). The first two parts below are about copies, which lost to those. Commit 09fd872a has their code.

## Copies

**Problem.** The audit's plan `return` sometimes had requests that took over 30 s. We suspected admission, and the order of late pages. Neither was the cause.
A model of that plan in virtual time showed that the slowest request nearly always began or ended behind one link, with a round trip of 1.2 s and 5% loss. In the median run it took 21 s.

A tunnel delivers in order. With 100 packets in flight, that link always had a loss among them, so each crossing took 1.8 s and not 0.6, and longer when the repair was lost too. Probes of legs took 3 to 4 s.
A router that returns needs about ten crossings to catch up and open its legs, and a page needs four more, or up to sixteen if a guard or herald lies on the wrong side.

| Rule | Seeds | Slowest request: median run; worst run, s |
| --- | --- | --- |
| One copy | 12 | 21.2; 31.3 |
| A lost payload goes again twice | 32 | 19.2; 27.7 |
| That, and every payload twice, with no limit | 24 | 12.8; 16.6 |
| **The same, while under half of the path's rate is used** | 128 | 12.8; 21.1 |

The last two rows had unlisted blocks among the public ones.

**Limits.** Only paths with a round trip of 400 ms get copies, since [shorter ones gain little](tunnel-congestion.md#no-forward-error-correction). New payloads get them from 1% of loss.
Such a path then sends twice the bytes until it is half full, unless either friend is thrifty. Parity packets would cost less, but need a new frame, and were not built. Nor was delivery out of order, which would end the stalls of other flows only.

**Real routers.** Sixteen copies of the plan ran at once on 32 cores, three times for each commit, in turn. Routers waited 7 to 12 times as long as they ran.
The slowest request after the return took 28.6, 29.2 and 27.6 s in each batch's median run before, and 25.4, 20.0 and 19.2 s after. All three batches had late answers before, and the first did after.
But the worst request of all rose from 34.9 to 41.9 s. That was in the burst of the router behind the lossy link, which the audit does not judge until that router has caught up. It was not traced. One slow probe can raise a reader's timeout to 18 s, which may be why.

## Repairs on a full path

The plan `return` still had [one late answer](bugs/return-plan-answers-late.md) in a quiet run. In the record of another run, nothing came out of the lossy link for 6 s, twice, while two downloads of over 4 MB crossed it.
A full path got no copies at all, and that is when it needs them most: with 4,000 payloads in flight and 5% loss, ten repairs are lost in each flight. So everything waited for two repairs, or three.

A repair now gets as many copies, up to two, as make it unlikely that any in the flight fails. A narrow or a sound line has too few repairs in flight to get one.
Each cell is 20 downloads of 5 MiB each way, in virtual time, at a round trip of 1.2 s with 5% loss. It gives the longest wait of any payload, in the median and the worst download. One crossing takes 0.6 s, and one repair makes that 1.8.

| Line | Before, s | After, s |
| --- | --- | --- |
| 1,000 Mbit/s | 3.0; 3.0 | 1.8; 3.0 |
| 20 Mbit/s, with its uplink set | 3.0; 4.3 | 1.8; 3.2 |
| 20 Mbit/s, not set | 3.4; 4.6 | 3.1; 3.8 |

At 5% loss the copies cost a tenth of a full line. The downloads were no slower, since they stall less.

## Where the time went

The plan still failed one run in five. So this time we traced it: real routers with a line of log at each step, and the same plan in virtual time, which failed 4 of 24 seeds.
Its wires hold 1,024 datagrams and drop the rest, which on this link acts as a policer of 20 Mbit/s.

The table follows the router behind the link, from its restart to its uploads' answers. The limit counts the protocol's round trips at 1.2 s each, and nothing else.
The columns have four traced runs each, of real routers on crowded cores.

| Seconds from the return until | Round trips | Limit | Before | After |
| --- | --- | --- | --- | --- |
| The tunnel is up: a knock, the handshake, and each end's timing of the line | 3 | 3.6 | 4.6 to 4.8 | 4.7 to 5.0 |
| A leg is open, beside the catch-up | 1 | 4.8 | 6.3 to 7.0 | 6.4 to 7.1 |
| It has caught up: digests, lists and records | 3 | 7.2 | 8.3 to 9.6 | 8.4 to 9.5 |
| The first holder asks for the pass | 1 | 8.4 | 11.1 to 12.8 | 10.5 to 11.8 |
| The first stream is attached | 1 | 9.6 | 13.0 to 15.7 | 12.2 to 13.8 |
| The last is, since a window of 64 takes its 120 requests in two waves | 2 | 12.0 | 18.6 to 23.5 | 16.4 to 18.0 |
| The slowest request of the whole run has its answer | 1 | 13.2 | 20.6 to 25.1 | 15.9 to 19.0 |

None of those runs had a late answer. The last ones were last for these reasons:

1. **The rate ran away.** A trial judges the first 40 ms of a flight, which the link's room always took, and the losses behind it were put down to an earlier rate. So the rate doubled in each round trip, up to 640 MB/s on a link of 2.4.
   Copies went by that rate, so the link always seemed to have room for them. In one run 26,000 of 41,000 packets were lost, and in another a hello took 18 s.
2. **Copies did not end the stalls.** One payload in 400 loses both, and more than that are in flight. Each crossing still cost a round trip more.
3. **A restarted holder closed the hellos that had waited at its guard.** It works its tethers out only after the catch-up, and took their visits for a stranger's. Its readers came again 4 to 7 s later, and one hello in three went to the fallback heralds. With no loss at all the median run still took 20 s, and mostly for this site.
4. **Readers who had been cut off kept their count of failures.** Their next hello went to the fallback heralds or by way of random doors, at up to 4.8 s for each round trip, and the one after it 6 s later.

## Parities, and a bound on the rate

Each row adds one change, in virtual time. A cell is the slowest request of a run, in the median and the worst of 24 runs.

| Change | Seeds 1 to 24, s | Fresh seeds, s |
| --- | --- | --- |
| None | 23.7; 44.3 | 24.5; 35.4 |
| Early hellos wait for their tethers | 20.8; 35.6 | |
| The rate is at most twice what a round trip has carried | 20.8; 24.5 | |
| Parities in place of all copies | 15.8; 19.9 | 15.7; 22.1 |
| Retries begin anew on rejoining | | **15.3; 22.4** |
| For comparison, the third row on a link with no loss, in 12 runs | 14.1; 22.0 | |

With four downloads of 6 MiB waiting to cross at the return, eight further seeds went from 55.4; 70.3 to 18.0; 22.0.

**Parities.** A group is a tenth of a round trip's packets, or 128, and gets enough parities to fail once in 500. At 5% loss that is two for one packet, and 15 or 16 for 128.
A full line gives them a ninth at most, and none if its groups are too small for that to help. The code is 140 lines of our own, since each group has another shape and a friend chooses that.
It encodes 147 MB/s on one core. The friend does not acknowledge what it restores, so that the sender still sees the loss, and that costs one needless repair each.

**Costs.** The tunnel's changes begin at a round trip of 400 ms, which no link of the lab's meshes has. On such a line the rate starts at 20 Mbit/s whatever the uplink, and one of 100 Mbit/s at 600 ms is nine tenths full after 4 s.
Each direction keeps up to 260 KB of packets while it is busy. In the simulator, `medium` had a median page of 1,441 ms before and 1,438 after, and a slowest 1% of 3,224 and 3,218. No request failed in either.
The slowest of its 123 downloads of 5 MiB took 46 s before and 51 s after, on a full link. That is one run each.

A friend that cuts a reader off and lets it back can time its next hellos, as it could before by way of its entry.

**Real routers.** With three copies of the plan on six cores, routers waited up to six times as long as they ran. All 15 runs passed, five of them with fresh seeds. The slowest request took 14.6 to 20.9 s, and 17.8 s in the median run.
Three runs were over 20 s, each in that router's burst. Seven later runs passed too, beside other plans, in 16.8 to 19.8 s. Five of those had slot keys on. Before the changes, two copies at once took 20.6 to 25.1 s, and four at once 22.4 to 30.8 s.

**What stands in the way.** The median run is within 1.4 times the limit, and the rest is the protocol's own round trips.

- The handshake has six datagrams, so one in four loses one and takes a round trip more. In 600 restarts the tunnel was up after 3.9 s in the median, 6.6 s at 99%, and 8.2 s at worst. The worst fresh seed above was such a case. A parity for each message would cost every handshake a third more.
- A hello keeps its place in the window while the holder asks for the pass. Freeing it sooner would let twice as many pages start at once on a narrow leg.
- Delivery out of order was not built. It would change every flow, and spare only the other flows.
