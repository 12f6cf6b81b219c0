# rekey-loses-to-rival-of-same-day

State: limit. Rank 2. Harm: wrong answer.

A rekey can lose to an earlier one that its router has not seen, if the two were made within half a minute, or if a clock was wrong, at either rekey or at the one before. The loser says that it is superseded, and a further rekey wins. Two routers whose clocks are both behind can also make the same new links, one time in 4,096.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Two heirs of one day signed the same version, and the hash decided.

**Cause.** A version had only the day and a fixed step, because a finer clock in plain view would identify the machine.

**Fix.** In part. Claims are now [ordered by the clock](../claims-by-the-clock.md), to 1.3 s, in a form that only the block's key can read. Of two heirs, the later wins if it is 2 s later. A takeover has a lead of 21 s over the router that it replaces.

What is left has no fix. Two routers that cannot talk have only their clocks to tell which was later. A router whose clock is an hour behind has the same inputs as one that signs an hour earlier, and so signs the same.

The half minute is that lead. Without it, a seized router whose clock is a few seconds ahead would beat its heir, so any lead only chooses which of the two can lose.

**Tried and failed.** The order by the clock is the attempt that was built. A command that waited out its lead would only end later, and its claim would win and lose against the same rivals. A router cannot sign again by itself, since its keys are elsewhere. A spare claim that was signed ahead, for the later heir to bring out, would lie on a seized router too. None of these three was built.

**Elsewhere.** After a claim from a clock that was up to a day ahead, rivals tie until that time has come. One that was further ahead [seldom matters](clock-ahead-once-spoils-later-rekeys.md). A rekey by release 0.3.1 loses to any unseen claim of a later release. [An unseen unlisting](unseen-unlisting-beats-rekey.md) is fixed.

**Cost.** Signing takes about 20 ms for each block. An heir whose clock is hours behind can now lose to an unseen claim of the same day by the router that it replaces, which it used to beat.

**An attempt to refute this.** A model that had not written the argument found one gap: a router signs a rekey only with a friend up, so it has more than its own clock, and could ask others for the time. That would make the case of a clock that is behind rarer, and is worth doing once routers ask for the time anyway. It does not remove the limit. Those who are asked can be wrong or lie, a rival on a seized router signs whatever time it likes, and nothing orders two rekeys within the lead. Friends are not asked, since a clock's error identifies a machine.

**Test.** `home.TestTheLaterOfTwoHeirsWins` fails without the fix. `home.TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind` is expected to fail. On real routers, two heirs rekeyed 24 blocks within a minute, unseen by each other, and the later won all of them. Before the fix it lost 12.
