# rekey-all-is-quadratic

State: fixed. Rank 3. Harm: availability.

`wick rekey --all` took 10 s to print the links of 300 sites and 80 s for 900, and had not ended after 150 s for 3,000.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause.** `claiming.mainLink` read the whole state, and the router's status, for each site. A profile then showed a second square, which a claim of many names had too: confirming a site listed the grants of all.

**Fix.** The state and the status are read once. The grants are listed only to confirm one that is in doubt. A claim of 1,500 names took 18 s of processor time, and one of 3,000 now takes 2 s.
On real routers, a rekey of 300 sites took 24 s: 10 s of waiting for its tick, and about 10 s in which the sites came back one after another.

**What stays.** Without a router that has caught up, every existing site is in doubt, so naming thousands again still takes time in their square.

**Cost.** None.

**Test.** `cli.TestTheLinksOfManySitesTakeOneReadingOfTheState` and `home.TestConfirmingABlockTakesNoMoreWorkAmongMany`.
