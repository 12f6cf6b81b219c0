# moved-router-needs-both-friends-at-once

State: fixed. Rank 3. Harm: availability.

A router on a copied directory stayed shut if its two friends were up one after the other.

**Found by.** An independent test of the change that [waits for a second friend](old-disk-meets-removed-friend.md), by a model. No release has it.

**Cause.** Only the friends who were up at that moment were counted.

**Fix.** The router remembers whose records it has had, until it stops.

**Cost.** None.

**Test.** `e2e.TestAnOldDiskServesOnceTwoFriendsHaveBeenUpInTurn`.
