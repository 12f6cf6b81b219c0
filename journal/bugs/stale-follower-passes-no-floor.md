# stale-follower-passes-no-floor

State: fixed. Rank 3. Harm: wrong answer.

If two followers were off over two retirements and a change between them, and the second returns beside the first alone while that one is still out of date, the second serves the old files until a holder with later ones returns.

**Found by.** An independent test of the fix for [two-retirements-hide-the-floor](two-retirements-hide-the-floor.md), by a model.

**How it showed.** One follower returned beside a first holder that had lost its folder, took the claim and the floor, and rightly left readers waiting. The first holder stopped. The other follower returned, got the claim from the waiting one, and served a deleted file from 7 s on.
That gave 58 to 72 old answers in 30 s, in 3 runs of 3, and none in 2 runs without the second retirement. The code from before that fix does so too.

**Cause.** `floorToPass` drops a [floor](../floors.md) that is above the holder's own files, and after 13 s also for its mark. So the very follower that the floor shuts out hands the claim on without it.

**Fix.** It went with [the new exchange](../holders-that-meet.md). A block has one signpost, at an address that retirements do not change, so each follower reads it for itself.

**Test.** `holders.TestAFollowerThatIsShutOutLetsNoOtherIn`.
