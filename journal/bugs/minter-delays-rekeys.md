# minter-delays-rekeys

State: fixed. Rank 2. Harm: availability.

A member who started rekeying some 44,000 blocks could, at no cost, hold up another's rekey for about 15 minutes, if that block had had a new claim lately or the router had just started. If it had had several that day, the wait could be an hour.

**Found by.** The project's own notes on an earlier release.

**How it showed.** Among three whole routers in virtual time, beside a minter of 30,000 blocks, a second rekey had not arrived after ten minutes.

**Cause.** Blocks are free. Rekeys waited in the order of the age of what they replace, and a minter's blocks can be as old as anybody's.

**Fix.** A rekey can carry proof of work for that very claim, and then waits in a second ration too, in the order of that work. A minter must pay for 50 claims a second to fill it, and a member for one.
An owner pays only while rekeys come in a flood, and goes on posting while it searches, since the block's age may get it in first. The rekey above now takes 80 ms. Beside a minter who pays the least price, one takes under 0.1 s to cross a link.
A block also saves up to a day of age, of which a new claim spends six hours.

**Tried and failed.** Five classes of age that take turns were built, and taken out again. A minter that had rekeyed each block once beforehand shared the victim's class, and held it up for 40 s.
A block's own work cannot count, since a minter would pay it once for all its claims.

**Elsewhere.** New beacons keep the plain order by age, since nobody waits for one. [A minter with many processors, or one who never stops](minter-outspends-members.md), has its own entry.

**Cost.** A flood can bring in 100 claims a second, where it brought 50. In a flood, a rekey takes at least 4,096 hashes, and so may each block of a large `wick rekey --all`. No record or name has become longer.

**Test.** `node.TestAnOwnersSecondRekeyPassesAFloodOfOlderBlocks` and `directory.TestRekeysInTurnDoNotDelayTheRekeyOfAYoungClaim` fail without the fix. `owner.TestARekeyGetsTheWorkThatAFloodCallsFor` has the bidding. None was played on real routers.
