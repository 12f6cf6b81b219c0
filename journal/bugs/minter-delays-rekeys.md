# minter-delays-rekeys

State: open. Rank 2. Harm: availability.

A member who starts rekeying some 44,000 blocks can hold up another's rekey for about 15 minutes, if that block has had a new claim lately or the router has just started. If it has had several that day, the wait can be an hour. One who never stops making blocks grows every router's table for good.

**Found by.** The project's own notes on an earlier release.

**How it showed.** In a small model, a second rekey had not crossed one link after 30 s. Without the minter it arrives. The table would reach about 270,000 blocks in a day, by arithmetic.

**Cause.** Blocks are free and never dropped. Rekeys wait in the order of the age of what they replace, which starts afresh with the router.

**Fix.** In part. A block saves up to a day of age, and a new claim spends only six hours of it. So a minter's blocks are spent after four rounds, and from then on delay no block that has any age left. Beside a minter of 3,000 blocks that had run for three minutes, a second rekey took 1 s, and 64 s without this.

**Tried and failed.** Letting work count beside age was ruled out by reading. A block's work lasts for all its claims, so a minter would pay once and then outrank every block that had not. Storing the ages has not been built.

Five classes of age that take turns were built, and taken out again. Beside a minter of 8,000 blocks, a second rekey then took 1 s, against over 60 s, and the test below passed.
But a minter that had rekeyed each block once beforehand shared the victim's class, and held it up for 40 s, which should grow with its blocks. The rekeys of the other test took 3 and 4 s. Nothing that a block has is dearer for a minter than for a member.

**Elsewhere.** New beacons keep the plain order by age. A router of 0.3.1 on the way does so for claims too.

**Cost.** By arithmetic, a block that has had several new claims that day can wait for up to four of a fresh minter's rounds, where it waited for one.

**Test.** `directory.TestAMinterThatKeepsRekeyingDoesNotDelayAYoungClaim` fails without the fix. `directory.TestRekeysInTurnDoNotDelayTheRekeyOfAYoungClaim` plays the minter's first round, and is expected to fail. Neither was played on real routers.
