# nearly-dead-link-is-kept

State: fixed. Rank 2. Harm: availability.

When a link lost most of its packets but not all, a site stayed on it beside two perfect links, and its pages took over 30 s or failed.

**Found by.** An independent test of routing, by a model.

**Cause.** A tunnel was up while any packet arrived, and nothing that chose a way knew of loss.

**Fix.** Each tunnel measures its loss in both directions. From 45%, and while another tunnel is sound, the friend's routes get a handicap and the flows over it are ended once. See [Leaving a lossy link](../lossy-links.md).

**Elsewhere.** Readers and passing traffic leave the link by the same routes. When the loss ends, the search for a rate starts afresh.

**Cost.** Connections over such a link are broken once, and resume by another way. An idle link that loses over a fifth of its packets is pinged at each heartbeat.

**Test.** `slowlines.TestASiteGoesRoundALinkThatLosesMostOfItsPackets` sweeps 30 to 95% in each direction and both. Five of its 42 cases fail without the fix. The finder's script passed five runs of five, with none of 750 pages late, and once without its trigger.
