# visitors-name-an-owner

State: open. Rank 3. Harm: exposure.

Members who have a site's link and run one router in twenty can name its owner about 1 time in 24 by visiting, and 1 in 4 if one of them is the owner's friend. Noting when the site is down raises that. Give links only to those whom you trust.

**Found by.** The project's own leak studies.

**How it showed.** Runs A, C and D of [the leak studies](../figures/leaks.md#runs), which are simulated. Routing itself names nobody. Among 1,000 routers, observers who crowd a site [do better than with 0.4.0](../leaks-0.5.md#what-got-worse), since its leg no longer collapses. Those who also [measure its leg's width](../tolls.md#observers-who-measure-a-legs-width) name a third to a half more.

**Cause.** A site's traffic must leave its owner through some friend. An observer that is this first hop sees its own visits pass, and blames the router that they came from. Failing over shows a second friend, and a site that did not fail over would break promise 3.

**Tried and failed.** [Guards and padding](../guards-and-padding.md) brought it down to about the observers' share of first hops. Going lower would take traffic at a constant rate, which was not tried. `first_hop_friends` about halves it, if those friends are honest. A second router hides downtime.

**Test.** `traffic.TestVisitingNamesNoOwner`, which is expected to fail.
