# minted-doors-see-more

State: open. Rank 3. Harm: exposure.

Observers who add doors of their own name owners and readers up to twice as often, and learn most of what their friends read. One patient member can have 35% of a small mesh's heralds after a week.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** With four more doors each, they named 1.7% of owners by flows (limit 0.5%), 6.5% by fetching and 7.8% of readers (limit 6%). A mesh under an hour old has no defence. Only the share of heralds was measured again.

**Cause.** A door costs nothing, and a router's memory of doors must grow with an honest mesh.

**Tried and failed.** [Patient minting](../patient-minting.md) has what was built. Bounding the share of the memory behind any one link was argued and not built. A router with one friend has all honest doors behind it too.
At any other, the heralds that it drew would lean away from its best friend, and so show every member where the owner is. That would trade a leak to minters for a leak by routing.
Nothing else tells one member's doors from many members', since no authority counts members.

**Test.** `census.TestOneMinterGetsNoMoreThanATwentiethOfTheHeralds`, which is expected to fail.
