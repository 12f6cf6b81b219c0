# unpublishing-hides-the-floor

State: fixed. Rank 1. Harm: wrong answer.

If a block's lowest folder was unpublished while a follower was off, that one later served old files of the next folder.

**Found by.** An independent test of [floors](../floors.md), by a model.

**Cause.** The next folder became the main one and got another seal, and so another floor than the follower was reading.

**Fix.** [A folder keeps its place and its seal](lower-port-moves-followers-copy.md).

**Test.** `e2e.TestACopyStaysInItsPlaceWhileOtherPortsComeAndGo`, and the finder's script, which passed once with its trigger and once without.
