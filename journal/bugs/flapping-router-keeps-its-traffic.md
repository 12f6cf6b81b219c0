# flapping-router-keeps-its-traffic

State: fixed. Rank 2. Harm: availability.

A router whose line kept failing got its traffic back after each outage, so the pages and legs that passed it broke again every time.

**Found by.** An analysis of the slow pages of a split among 9,000 real routers, by a model. One router beside a busy site's guard was blamed most at its sixth outage, although a link counts as unsteady from its second at the latest.

**Cause.** The table put unsteady hops last in its list, and advertised the steady route. But a flow scores all hops in that list by their metrics, and so took the unsteady one wherever it was shorter. The tests of flapping followed the list's first hop, and opened no flow.

**Fix.** The list leaves out a link that has had more than one outage, while it has a steady hop. A leg's first hop is chosen from the same list, so a leg still begins only as a forwarded flow could.

**A mistake on the way.** At first every unsteady link was left out. But a steady tunnel's outage is a stall and then a loss, which counts twice, so one outage was enough. A review of a changed test showed that. The rule now needs a count of three.

**Not chosen.** A penalty in the flow's score alone would have left a router's own legs as the only flows on such a link. Leaving out each unsteady *route* as well would move legs off a first hop whose own link is sound, and each further friend that carries them can name the owner.

**Elsewhere.** Entries and draws of guards read the same list.

**Cost.** An owner whose first hop has had two outages uses its second for 30 to 90 s longer, if that is feasible. [The gain in a whole mesh is small](../late-offers.md#pages), since the first two outages and flapping doors remain.

**Test.** `node.TestPagesKeepAwayFromARouterThatFlaps`. Without the fix, the router carries 1 to 3 of eight pages after its second outage.
