# trips-show-which-routers-keep-keys

State: open. Rank 3. Harm: exposure.

With slot keys on, which they are not by default, a visitor can tell from one round trip or two whether a site's router keeps slot keys, which none does on macOS or Windows. A router's friends can tell the same of it, and so rule it in or out as the owner.

**Found by.** [The gate for slot keys](../slot-keys-gate.md). No leak study scores it, since every simulated router keeps keys.

**Cause.** A holder without the key asks for the pass, and a router that keeps no keys tells its friends no lock.
A lost lock shows to visitors in the same way, for days and at all of an owner's sites together. A router's only confirmed friend can bring that about at any restart.

**What would end it.** Nothing short of two round trips for all. A lock that locks nothing would hide it from friends who do not already know the machine.

**Test.** `node.TestNeitherVisitorsNorFriendsCanTellThatARouterKeepsNoSlotKeys`, which is expected to fail.
