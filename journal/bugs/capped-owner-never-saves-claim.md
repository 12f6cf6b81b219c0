# capped-owner-never-saves-claim

State: fixed. Rank 1. Harm: availability.

A router past its monthly cap never got a claim or a rekey saved, if its guard lay behind a friend who had no other friend. A rekey then took the site down.

**Found by.** An independent test of routing, by a model.

**Cause.** The cap ends transit, which cut that friend off from the mesh. The owner's leg to it still worked, and records were posted only through the guards behind that one friend.

**Fix.** Without transit, guards keep to the friends that reach the larger part of the mesh; see [Making way for an allowed friend](../allowed-friends.md#past-the-cap). After eight posts that do not come back, a record goes through every guard that is up.

**Elsewhere.** The second rule covers any guard that answers probes and drops posts. Notices of withdrawals are posted in the same way as claims.

**Cost.** After eight lost posts, the second friend also sees one. The rekey in the finder's script was saved after 6 s.

**Test.** `node.TestACappedOwnerKeepsToTheLargerPartOfTheMesh` and `node.TestAFirstClaimIsSavedThoughBothFirstGuardsPassNoPostOn`, which both fail on 0.3.1. The finder's script passed with and without its trigger, in two runs of each.
