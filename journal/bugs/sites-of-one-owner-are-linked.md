# sites-of-one-owner-are-linked

State: open. Rank 3. Harm: exposure.

Observers who visit two sites can tell that they have one owner about one time in five. A guard always knows which sites share an owner, and can guess when that owner revokes a link.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** Fetching linked 19% of pairs. This was not measured again, and the guess at a revocation never was.

**Cause.** All of a router's blocks, and the short-lived one of a notice, share one leg and one guard.

**Tried and failed.** A guard for each block was argued and not built. The guards would still lie near the owner and behind one first hop, and the sites would still go down together, so visitors could link them as before.
Each would be another chance to name the owner: with three guards, observers name 17% of busy owners against 4.2% ([run J](../figures/leaks.md#runs)). Sites that must not be linked need separate routers.

**Test.** `node.TestAGuardCannotTellWhichBlocksShareAnOwner`, which is expected to fail.
