# Making way for an allowed friend

A leg starts only at a friend who is a feasible next hop, since any other Open is one that no forwarder would send. `first_hop_friends` narrows that choice, and in 0.3.1
it could leave none: the allowed friend had a route to every door, and was feasible for no door that was free ([first-hop-friend-never-used](bugs/first-hop-friend-never-used.md)).

## The options

| Option | Why it was or was not taken |
| --- | --- |
| Start the leg at the friend although it is not feasible | The friend sees a rank that no forwarder would send, so it knows where the leg starts. Its own route may also lead back through the owner, and out by a friend who is not allowed. |
| The same, and refuse an Open that returns | It still marks the start, and a friend whose only route leads back gets nowhere. |
| Retract the route to one door, so that the friend repairs it | It tells all friends which door is the guard. |
| Always prefer allowed friends for every route | Two such routers who allow each other take each other's routes away in turn, without end. |
| Count the other friends' routes as longer, by a bounded amount | Taken. |

The first four were rejected by argument, and have no figures.

## The handicap

When an allowed friend has routes and leads to no guard, the router adds 16 to every metric that its other friends give. It raises that to 64 and 256, four seconds apart,
until a guard can be drawn. Routes then move by an ordinary repair, so every message is one that a router with slower links would send. The handicap applies to all doors alike,
and depends on no site and no load. It ends ten minutes later, if the guard no longer needs it.

In a very small mesh the only door behind the allowed friend may be one of the router's entries. The guard then takes it, since a reader can do with any other.

In the finder's script, the first page came after 5.0 s and 5.9 s. It had not come in 120 s before. A random test of the routing table with handicaps found no loop and no lost route in 1,000 seeds.
The tests of `lab/leak`, `lab/hostile` and the simulator's loop checks passed after the change.

## Blocks with fewer legs

A block with one leg cannot choose its heralds, and an allowed friend may be feasible for none of them. With no legs, any friend leads to it.

| Option | Why it was or was not taken |
| --- | --- |
| Raise the handicap until a herald lies behind an allowed friend | Built. It still failed its script when a herald lay just behind that friend, since readers reach such a one through the owner |
| The same, and leave such heralds out | Built, and passed seven runs. But the metrics rose a few seconds after a block appeared, which ties the two. And two friends who allow only each other can be left with no herald |
| Give every block a guard while the setting is made | Taken |

## Friends whose routes lead back

A router cannot see a friend's next hop. But if the friend's metric is as long as ours and the link together, its route may lead through us.

| Share of the remembered doors for which that is so, and our own next hop is not allowed | What the router does |
| --- | --- |
| Over half | It raises the handicap, and keeps it while the share would return without it |
| Over three quarters, or over half at the largest handicap | It also stops using the friend at once, and breaks the flows that it had routed there |

Two friends who allow only each other both reach the largest handicap, and one of them still routes through the other. But all others then avoid them both, so a guard sends nothing back. A friend who is the next hop by a route of 256 or more is therefore not left.

A single threshold would stop a site for a few seconds whenever a friend's routes merely tie with ours, as half of them do in a ring. [What is left](bugs/guard-sends-pages-back-through-owner.md) is under half.

## Past the cap

A router past its monthly cap joins none of its friends to another. It still reaches a guard behind any of them, but readers may not.

| Option | Why it was or was not taken |
| --- | --- |
| A guard in each part | Any friend could pose as a part, and see which sites still answer there. |
| Let the guard report the heralds that it cannot reach | It needs a new message, and a hostile guard could lie. |
| Keep the guards to the largest part | Taken. |

A friend counts as cut off when it offers routes to under half of the doors that the best allowed friend does, for four seconds. Of two equal parts, the one in use is kept. Only remembered doors count, so a friend cannot draw the guards to itself by minting some.

## What observers learn

These are the percentages of first guesses that were right, by the best analysis of each kind, with 1,000 simulated routers of which 5% observe. The runs are those of [the leak studies](figures/leaks.md#runs), with one seed, and for I with one coalition.
*Before* is 4b6ce39. *After* also has the excuse for [probes behind pages](bugs/pages-move-a-slow-entry-or-guard.md), the tests of [guards that lose posts](bugs/saving-a-claim-has-no-bound.md), and the rule for [swamped links](bugs/big-owner-returns-to-a-backlog.md).

| Run | Who is named | Before | After |
| --- | --- | --- | --- |
| I | An owner, by fetching; a site's reader | 3.4; 3.6 | 3.4; 3.6 |
| I with `--trust`, where every router names two friends | The same | 1.7; 1.4 | 1.7; 0.7 |
| N | A busy owner | 3.8 | 3.8 |

With `--trust`, no analysis of routing messages named over 0.25% of owners, before or after. The two simulations of `.ci/run sim` passed at 916d4e3, with no loop. Their longest repairs took 8.2 and 1.9 s.
