# hiccups-darken-a-first-hop-site

State: fixed. Rank 2. Harm: availability.

After a few short outages of the link to the only friend who may carry it, a site was dark for 83 s, or for as long as they recurred. That took `first_hop_friends`, or just a second friend who was not yet confirmed. Release 0.7.0 had a shorter and rarer form.

**Found by.** An independent test of the new speed work, by a model, in 6 runs of 6 on real routers. It also found that all traffic went to a friend with 0.3 Mbit/s after hiccups of a fast link.

**Cause.** [A flapping link was left out of the next hops](flapping-router-keeps-its-traffic.md) beside any steady one. The member's choice of friends, and a friend's narrow line, count only as handicaps on a route's length, which that rule ignored.
An older cause lay behind it. The table told of a door only when its *best* next hop changed, and an unsteady link returns as the last. So a guard's leg that waited for that friend slept until its next keep-alive.

**Fix.** Only a steady friend without a handicap shuts a flapping one out. The rule is the same for forwarded flows and the router's own, so a leg still begins as a forwarded flow could. The other friends' handicap stays while the allowed link flaps.
A guard or entry without a leg now looks again whenever the table has looked at its door.

| Seconds of darkness after the sixth outage, in 32 meshes in virtual time | Median | Worst |
| --- | --- | --- |
| With no rule for flapping links, as in 0.7.0 | 7 | 44 |
| With the first change | 5 | 44 |
| With both | 0 | 0 |

With only the first, the finder's script still gave 39 s.

**Looked for elsewhere.** All four kinds of handicap go through the one rule: a friend who is not allowed, unconfirmed, shunned or ailing.

**Cost.** A router whose steady friends all ail or are barred sends others' flows over its flapping link too, as 0.7.0 did.

**Tried and failed.** Letting only the router's own legs take the link would have shown that friend which flows are the owner's, so it was not built.

**Test.** `node.TestAnOwnersOnlyPermittedFriendCarriesItsSiteThoughThatLinkFlaps`, which fails without either change.
