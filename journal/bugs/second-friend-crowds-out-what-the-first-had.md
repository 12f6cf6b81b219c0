# second-friend-crowds-out-what-the-first-had

State: fixed. Rank 2. Harm: lost data.

An owner of 300 sites who added a second friend, who was off, got back only 409 of 601 confirmed items on an old disk. No release had this.

**Found by.** Two models at once: a review of [the fix for an only friend](one-friend-holds-190-sites.md), and an independent test of it on real routers.

**Cause.** An only friend got long pages. With a second friend they became short again, and displaced decisions that no other friend had.

**Fix.** A friend whose last four pages were long goes on getting long ones. The finder's script then got back all 601, in one run.

**Cost.** Most members begin with one friend, who then gets 160 more bytes a second for good.

**Tried and failed.** Nothing else was tried.

**Test.** `sealed.TestAnOnlyFriendKeeps300SitesWith480Ports`.
