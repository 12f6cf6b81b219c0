# minter-delays-rekeys

State: open. Rank 3. Harm: availability.

A member who keeps rekeying some 44,000 blocks can hold up another's rekey, if the claim that it replaces is under 15 minutes old or the router has just started. One who never stops making blocks grows every router's table for good.

**Found by.** The project's own notes on an earlier release.

**How it showed.** In a small model, a second rekey had not crossed one link after 30 s. Without the minter it arrives. The table would reach about 270,000 blocks in a day, by arithmetic.

**Cause.** Blocks are free and never dropped. Rekeys wait in the order of the age of what they replace, which starts afresh with the router.

**What to try.** Let work on a claim count beside age, and store the ages. See [minting](../minting.md#what-is-left). Neither has been built.

**Test.** `directory.TestRekeysInTurnDoNotDelayTheRekeyOfAYoungClaim`, which is expected to fail.
