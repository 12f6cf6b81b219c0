# Routers that are short of processor time

## The problem

With 9,000 real routers on 62 machines, [the ring of islands](full-size-0.3.md) left a fetch silent for 53.6 s after its second cut. Links of 1 Gbit/s were blamed as slow tunnels,
and routing sent 82 million updates more than 30 s after the cut. The machines' records, second by second, put these in order:

| From | What the records show of the *gates*, the routers at the bridges |
| --- | --- |
| 55 s | The cut. They use 30% of a core, and 60 to 70 MiB |
| 61 s | They use 70 to 100% of a core. Their sockets overflow, and packets lie unread for 30 to 200 ms on average. Memory doubles in 6 s |
| 64 to 98 s | Throughput falls by a third while retries double. A request waits up to 1 s for one link, and a page up to 15 s. Routing is all but silent |
| 98 s | One gate answers none of its friends |
| 99 to 104 s | 82 million updates, in one wave |

So the updates were a late symptom, probably of one tunnel that went down and came back. The simulator had also noted 110,000 flows through one gate. They are guards' legs to heralds, and nearly all are idle.

## A small copy

Two islands of 28 real routers are joined by a chain of three gates, with one link that loses 2%. They fetch 255 Mbit/s in the usual sizes for 40 s, and half of it crosses.
The gates share one core with 11 busy loops, so each gets 7% of it. A patch that is not in the repository gives each 105,000 idle flows, since 63 routers cannot have so many legs.
Release 0.3.0 then shows every sign of the large run: slow tunnels, overflowing sockets, retries, and tunnels that go down. With more load and 7 loops, its slowest 1% was 2.3 s without the idle flows, and never came with them.

The host was shared, and its speed varied by enough to tip a run. So each row gives every run. Pages that the gates fetched themselves are left out.

| Build | Pages failed, of 3,682 | Slowest 1%, s | Longest silence, s | Delivered, Mbit/s | Tunnels went down |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 0; 1,605; 77 | 19.9; never; never | 22; 30; 30 | 192; 117; 182 | Always |
| The collector alone | 6; 0 | 26.5; 25.4 | 21; 28 | 192; 218 | Always |
| The tunnel alone, with quicker shedding | 738; 0 | Never; 2.9 | 30; 3.4 | 130; 252 | No |
| Both (b95fae1) | 0; 0; 0 | 2.2; 3.4; 1.2 | 2.5; 4.0; 1.6 | 255; 234; 255 | No |
| **And sleeping flows** (2addd59, b6085ab) | 0 in four runs | 1.3; 1.2; 1.2; 0.9 | 1.6; 1.4; 1.5; 1.1 | 255 in each | No |
| The same, with the idle flows opened under load, as after a cut | 0; 0 | 5.1; 4.7 | 5.9; 5.3 | 255; 254 | No |
| With 4% of a core: 0.3.0 | 1,761 | Never | 30 | 111 | Yes |
| With 4% of a core: b6085ab | 0 | 7.0 | 7.8 | 200 | No |

The first 90 s of `islands-600`, with real routers on 8 saturated cores, had a longest silence of 8.2 s with 19eb52d and 26.3 s with 0.3.0. Pages' slowest 1% was 4.7 s against 4.8.
That is one run of each, and the later commit has other changes too.

## Three causes

### Downloads piled up in the gate's socket

A router reported the time that a packet lay in its socket as the line's delay. A starved router reads in bursts, so that delay comes in steps, and the sender excused them as [holdups](holdups.md).
It went on at the line's rate. The queue in which pages go first was thus empty, and the one in which nothing overtakes held seconds.

The kernel stamps each packet's arrival, and an acknowledgement already has a field for its own delay. So the wait now goes there, with no change of format. When a friend has not caught up once in 100 ms,
the sender limits its bytes in flight to what that friend read in a round trip. The rate stays as it was, so nothing has to be found again afterwards.

In the package's simulated line, a sender with 200 Mbit/s floods a friend that can read 60. The figures are the median time of an urgent payload, with a socket of 3,000 packets.

| The friend | Round trip 8 ms: before, after | 76 ms and 2% loss: before, after | Its time that is used, after |
| --- | --- | --- | --- |
| Is only slow | 345, 45 ms | 1,295, 285 ms | 98 to 99% |
| Runs for 10 ms in about 45 | 1,355, 45 ms | 4,005, 235 ms | 92% or more |
| Stops for 50 to 250 ms, half of the time | 705, 115 ms | 3,620, 230 ms | 89%; 62% |

At first the limit held for everything. A gate is often late because of another friend, or its collector, and a link's limit then fell below what its pages needed: their slowest 1% was 3.8 s.
Now only transfers of over 640 KiB stop at the limit, and the rest may go past it by as much again and 1 MiB.

| Not chosen | Why |
| --- | --- |
| Show the sender only the wait that lasts, and leave the rest to the rate | Not built. The rate comes back slowly, and its pauses hold pages too |
| The starved router withholds credit from downloads | Not built. The sender would still have misread the bursts |
| Judge by the acknowledgement's delay alone | With a small limit every answer after a pause is late, although the socket is empty. The limit fell nearly to its floor, and half the friend's time was unused |

A friend of release 0.3.0 does not look at that field. It now sees no delay at a starved router, and slows down only when packets are lost.

### The collector marked 100,000 flows, again and again

After the ring had passed on 100 machines, we cut a large heap's room for garbage from 20% to 8%, to meet a target for memory (345e928). We had reasoned that flows make little garbage. But queues that swell are growth all the same,
and each 8% of it began a collection. That took 55 to 120 ms of the router's one thread, so the queues swelled again. In the small copy's worst run, the gates were collecting for over half of the time.

The room is now half of the part of the heap that holds pointers. That made collections rare, but each still slowed a gate for a second or two. So idle flows that only pass through now *sleep* in an array without pointers.

| With 131,072 flows, on one core | Before | Now |
| --- | --- | --- |
| Memory for each | 488 bytes | 180 |
| A collection | 55 ms | 2 ms |
| Shedding bytes, which sorted every flow of the link | 57 ms | Under 1 ms |
| Shedding flows | 143 ms | 78 ms |
| Losing the link | 183 ms | 171 ms |

The first version put them all to sleep in one go. That froze a starved gate for 3 s and took its tunnels down, so it now takes 2,048 at a time. Half as many, half as often, left the flows awake for longer, and gave a slowest 1% of 2.6 s.
Sleeping after 1 s of rest in place of 5 gave 2.8 and 4.9 s against 5.1 and 4.7, and saved about 13 MiB. That was too little for the state that it had to keep.

### One freeze cost a tunnel

A gate that stands still for 0.9 s loses its tunnels. On a ring that cuts the mesh in two, and breaks 110,000 legs. A router that is about to freeze has usually been late before, so a tunnel's patience is now
four times the longest that a packet was held up in the last 20 s. A link whose packets are under 225 ms late is given up as soon as ever. We did not measure this apart from the limit.

We first took that time from the acknowledgement's delay. But that belongs to the newest packet, which after a pause is a ping that has just come.

## Wrong guesses

**That tunnels were flapping, and the updates starved the gates.** The gates were behind for 37 s before the updates began.

**That the rate had collapsed.** We had read "slow tunnel" so. In the simulated line the old sender kept the friend fully busy, with the wrong packets.

**Not shown.** The large run took no profile, so we know that these causes give its signs, and not what share each had in it.
