# rekey-loses-to-rival-of-same-day

State: limit. Rank 2. Harm: wrong answer.

A rekey can lose to an earlier one that its router has not seen, if the two were made within half a minute, or if a clock was ahead, over a day behind, or behind together with those of the routers that it asked. The loser says that it is superseded, and a further rekey wins.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Two heirs of one day signed the same version, and the hash decided.

**Cause.** A version had only the day and a fixed step, because a finer clock in plain view would identify the machine.

**Fix.** In part. Claims are now [ordered by the clock](../claims-by-the-clock.md), to 1.3 s, in a form that only the block's key can read. Of two heirs, the later wins if it is 2 s later. A takeover has a lead of 21 s over the router that it replaces.

What is left has no fix. Two routers that cannot talk have only their clocks to tell which was later. A router whose clock is an hour behind has the same inputs as one that signs an hour earlier, and so signs the same.

The half minute is that lead. Without it, a seized router whose clock is a few seconds ahead would beat its heir, so any lead only chooses which of the two can lose.

**Tried and failed.** The order by the clock is the attempt that was built. A command that waited out its lead would only end later, and its claim would win and lose against the same rivals. A router cannot sign again by itself, since its keys are elsewhere. A spare claim that was signed ahead, for the later heir to bring out, would lie on a seized router too. None of these three was built.

**Elsewhere.** After a claim from a clock that was up to a day ahead, rivals tie until that time has come. One that was further ahead [seldom matters](clock-ahead-once-spoils-later-rekeys.md). A rekey by release 0.3.1 loses to any unseen claim of a later release. [An unseen unlisting](unseen-unlisting-beats-rekey.md) is fixed.

**Cost.** Signing takes about 20 ms for each block. An heir whose clock is hours behind can now lose to an unseen claim of the same day by the router that it replaces, which it used to beat. Witnesses that are ahead have the effect of a clock that is, by up to a day.

**An attempt to refute this.** Two models that had not written the argument found one gap: a router signs a rekey only with a friend up, so it has more than its own clock. A rekey now goes by its witnesses' time if that is later, by up to a day, and says so if the clock is further behind. Witnesses can lie, so they never move it back. It waits up to 8 s after a start for them. The rest stood. A rekey could wait for a majority of the mesh, but routers can be made up for nothing, so both sides of a split can have one. And a rival with the keys signs whatever time it likes. So no command can know that it has won for good, and the loser can be told only once the other claim arrives, which `wick status` and `wick claim` then do.

**Test.** `home.TestTheLaterOfTwoHeirsWins`, `home.TestTheLaterOfTwoHeirsWinsByItsWitnessesTime` and `e2e.TestARekeyGoesByItsWitnessesTime` fail without the fixes. `e2e.TestOfTwoRekeysAtOnceTheLoserSaysSoAndHasOtherLinks` shows that the loser is told. `home.TestTheLaterOfTwoHeirsWinsThoughItsClockAndItsWitnessesAreBehind` is expected to fail. On real routers, two heirs rekeyed 24 blocks within a minute, unseen by each other, and the later won all of them. Before the order by the clock it lost 12.
