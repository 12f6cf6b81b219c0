# Lines that stall, crawl or cost money

**Partly gone:** [routes now leave a stalling link](the-split.md).

## A stall is not a death

**Problem.** A line that stalled for 1.2 s in every 8 s took its member off the mesh for good. Each stall passed the limit of 900 ms, and from the eighth the link had to work for 8 s before it counted as up.

| Option | Verdict |
| --- | --- |
| A longer limit for all links | Not built. Every page that meets a dead router would wait that much longer |
| Only end the holds | Not enough. Going down breaks every flow on the link, and has a lone member catch up again |
| Hold only links that fail within 3 s, and wait longer for a link that has stalled before | Chosen (f72689b). A steady link still goes down in 0.6 to 1 s |

A link that stays up would keep drawing traffic, so each stall counts in routing as an outage does. That ranks it last among the feasible friends only. We tried to force a repair
by taking it down in routing alone, but it was back before the neighbours had moved. A higher cost would move them, but padding is worked out from costs, so we left them alone.

At first a change of address passed for a stall, and the next failure was noticed late. A move at either end now clears the history.

## Slow lines

**Problem.** With three friends on 64 kbit/s and a buffer of 3 s, no tunnel ever came up. In the simulated network the router sent 263 kbit/s: a ping every 40 ms, five probes for
the packet size in each round, and hellos on every tick, all while the answers waited in the queue.

Each of these now waits for answers, or slows down while they are overdue (b0bde41, 9ee23b8). Three friends are up in 3 s and eight in 8 s. Plain exponential back-off of dialling was not built,
since a friend who restarts and cannot dial would wait 2 s instead of 0.4. Slowing down by the number of friends who are off would have told a friend that number.

The gap behind the first large probe gives a slow line its first rate. Without it, the median queue of a full 250 kbit/s line was 12 to 28 ms, against 4 to 7 ms. Before all these changes it was up to 258 ms.

**Left.** Eight friends who each send 200 kB at once into 64 or 128 kbit/s still take one another's tunnels down, and deliver 7 to 42% of what the line could. A least rate of 16 kbit/s instead of 64 did not help.

## The wait of a router that returns

A returning router waited 3 s for its friends, but a friend who can only dial by TCP tried every 5 s. In up to a third of returns, a request then reached a holder that had been replaced. The two numbers lived in different packages.

Now there is one: every carrier is tried three times in 6 s, and the directory waits that long. None of 10 real returns reached the old holder. We weighed remembering how each friend came last time,
but an old or empty disk has no such memory. The price is 3 s more at a start while some friend is off.

## Throttled UDP

A throttle looks like any slow line, so a tunnel that is held below 3 Mbit/s tries TCP, and stays if that is twice as fast (84aa3a1). With UDP at 256 kbit/s, 5 MiB took 9 s instead of not coming in 45.
The friend must agree, or it would probe its way back, and it may be the only side that can connect. Hence the wish in each heartbeat.

At first any 2 s of that began a trial. Six real friends on 64 kbit/s then spent their first minute moving between carriers and going down. Now only loss without a queue, which marks a policer,
or payloads that never pass, begin one so soon. Behind a queue it takes 16 s of backlog, and those six stayed up on UDP.

The trials showed an older fault. Behind a queue of over a second, each end followed the other's old packets to the other carrier for ever, and the probes after each move kept the line full (6ec392b).

TCP failed where large packets vanish, since Linux by default never tries smaller segments. We always use 536 bytes, which by arithmetic costs 6% more in headers. Trying large ones first would need a
way to tell that failure from any other, at an end that may only see the connection close.

## Idle bytes

Heartbeats cost an idle router with three friends 4 GB a month, whatever its cap. With a heartbeat every 10 s it is 0.2 to 0.3 GB. Both ends must know of the longer rest before either takes it, so it is part of the handshake.
The rest is fixed, because one that grew with the number of friends would tell each of them that number.
