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

Metrics must not depend on load, and a full link loses packets too. But the sender cuts its rate within a round trip or two, so loss from load does not last. The gauge therefore gives each spell of
at least a second the same weight, however many packets it had. At 75% loss it passes its threshold in the fourth spell. A run of losses counts as eight at most, so that an outage is not taken for a bad cable.

A flag that told the friend of the loss would have been simplest, but all eight are in use. So each end measures both directions: gaps in the numbers that arrive, and its own packets that go unacknowledged. The wire is unchanged.

In virtual time, with loss from 30 to 95% in steps of 5, outward, inward and both, 5 of 42 cases had a page of over 30 s before, and none has now. A test with a full line, whose queue never overflows, marks no link as lossy.
A line that is overloaded even at the least rate, as in [friends-swamp-a-slow-line](bugs/friends-swamp-a-slow-line.md), may count as lossy. That was not measured.
