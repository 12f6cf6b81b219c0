# follower-serves-where-its-first-is-dark

State: fixed. Rank 2. Harm: wrong answer.

A second router with `--stay-dark=false` served old files on the smaller side of a split, even beside a first router that was running.

**Found by.** Reading, by a model. It is a part of [follower-alone-serves-old-files](follower-alone-serves-old-files.md).

**Cause.** A first holder that is dark neither meets followers nor posts a signpost. One on the larger side publishes changes of which the smaller hears nothing.

**Fix.** The first holder tells its followers where it would be dark, and they serve no folder there. Their status says why. [Arbiters](../arbiters.md) have since taken over for sites that are not dark.

**Cost.** A member cannot keep her own router dark and have a friend's serve a folder in an island. A follower learns that setting of the first holder's.

**Test.** `e2e.TestAFollowerServesNoIslandIfItsFirstHolderStaysDark`.
