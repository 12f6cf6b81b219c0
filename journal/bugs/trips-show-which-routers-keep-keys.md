# trips-show-which-routers-keep-keys

State: open. Rank 3. Harm: exposure.

A visitor can tell from one round trip or two whether a site's router keeps slot keys, which none does on macOS or Windows. A friend who knows a router's machine can so rule it in or out as the owner.

**Found by.** [The gate for slot keys](../slot-keys-gate.md). No leak study scores it, since every simulated router keeps keys.

**Cause.** A holder without the key asks for the pass. A router that keeps no keys has a lock like any other, so its messages do not show that.
A lost lock shows to visitors in the same way, for days and at all of an owner's sites together. A router's only confirmed friend can bring that about at any restart. Since [deposits](../lost-locks.md), losses are rarer, but each friend can tell of one, because the router no longer returns that friend's earlier locks.

**What would end it.** Nothing short of two round trips for all. A warning of sleep on macOS and Windows would leave only lost locks and sites that opt out.

**Test.** `node.TestNeitherVisitorsNorFriendsCanTellThatARouterKeepsNoSlotKeys`, which is expected to fail for visitors.
