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
The tests of `lab/leak`, `lab/hostile` and the simulator's loop checks passed after the change. None of them has a router that needs the handicap, so what observers can make of the raised metrics is not measured.

## Past the cap

A router past its monthly cap joins none of its friends to another. It still reaches a guard behind any of them, but readers may not.

| Option | Why it was or was not taken |
| --- | --- |
| A guard in each part | Observers in two parts would see that the owner sits where the parts meet. |
| Let the guard report the heralds that it cannot reach | It needs a new message, and a hostile guard could lie. |
| Keep the guards to the largest part | Taken. |

A friend counts as cut off when it offers routes to under half as many doors as the best allowed friend, for four seconds. Only remembered doors count, so a friend cannot draw the guards to itself by minting some.
