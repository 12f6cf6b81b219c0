# Leaving a lossy link

A link that loses every packet cost a second. One that lost three in four kept a site for as long as that lasted ([nearly-dead-link-is-kept](bugs/nearly-dead-link-is-kept.md)).

## What to do with such a link

| Option | Why it was or was not taken |
| --- | --- |
| Take the tunnel down, or treat it as stalling | Its routes are then not used at all. At 50 or 60% loss pages still arrive, so a part of the mesh that hangs on that one link would be cut off by the fix. |
| Raise the link's cost | The friend stays a feasible next hop, and an owner keeps to its first hop while that is feasible. |
| Give the friend's routes a [handicap](allowed-friends.md#the-handicap) of 128 | Taken. The friend is no next hop where another way exists, and still is where none does. |

The handicap is smaller than the largest that `first_hop_friends` can bring about, so a lossy friend who is allowed still wins over one who is not. Only the last option was built.

## Measuring loss

Metrics must not depend on load, and a full link loses packets too. Behind a buffer the sender cuts its rate within a round trip or two, so that loss does not last. The gauge therefore gives each spell of
at least a second the same weight, however many packets it had. At 75% loss it passes its threshold in the fourth spell. A run of losses counts as eight at most, so that an outage is not taken for a bad cable.

A flag that told the friend of the loss would have been simplest, but all eight are in use. So each end measures both directions: gaps in the numbers that arrive, and its own packets that go unacknowledged. The wire is unchanged.

In virtual time, with loss from 30 to 95% in steps of 5, outward, inward and both, 5 of 42 cases had a page of over 30 s before, and none has now.

## Loss from load

Behind a policer or a very short buffer, [loss from load does last](bugs/overflowing-line-counts-as-lossy.md).

| Rule | Result |
| --- | --- |
| Ignore spells in which over 38 kbit/s get through | A link that loses 70% can carry 100 kbit/s, and was kept: pages took 44 s |
| Hold the rate to what got through, for 5 s, once the link is in doubt | No overflow counted. But stalls and 30% loss set it off too, and pages took 70 s |
| At the threshold, keep to the least rate, and wait for one slow spell | Policers of 96 and 128 kbit/s still counted in 5 of 14 runs, by the losses of packets sent before |
| The same, with two slow spells, and any spell under 45% acquits | No overflow counted. But the receiver of a link that loses 70% could take over a minute, since the sender sped up at its own verdict |
| **The same, but only a spell under 25% acquits, and two more slow spells follow the verdict** | Taken. No line of 96 kbit/s or more counted, in 140 runs |

The receiver needs no word of the trial, since it sees the slow spells too. These are the seconds until the sender's verdict, as the median and the longest of 30 seeds, with a page every 3 s. No page waited over 8 s meanwhile.

| Loss | 50% | 60% | 70% | 80% |
| --- | --- | --- | --- | --- |
| Without the trial | 15, 28 | 10, 13 | 6, 9 | 4, 7 |
| With it | 19, 40 | 12, 17 | 8, 11 | 7, 9 |
