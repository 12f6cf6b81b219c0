# minted-doors-see-more

State: open. Rank 3. Harm: exposure.

Observers who add doors of their own name owners and readers up to twice as often, and learn about nine tenths of what their friends read. One patient member can have 35% of a small mesh's heralds after a week.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** With four more doors each, they named 1.7% of owners by flows (limit 0.5%), 6.5% by fetching and 7.8% of readers (limit 6%). A mesh under an hour old has no defence. Only the share of heralds was measured again.

**Cause.** A door costs nothing, and a router's memory of doors must grow with an honest mesh.

**Tried and failed.** Nothing new; see [patient minting](../patient-minting.md).

**What to try.** Bound the share of the memory that lies behind any one link, and not only its growth.

**Test.** `census.TestOneMinterGetsNoMoreThanATwentiethOfTheHeralds`, which is expected to fail.
