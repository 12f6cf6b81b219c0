# rekey-loses-to-rival-of-same-day

State: open. Rank 2. Harm: wrong answer.

A rekey can lose to an earlier one that its router has not seen, if the two were made within half a minute, or if a clock was wrong, at either rekey or at the one before. The loser says that it is superseded, and a further rekey wins.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Two heirs of one day signed the same version, and the hash decided.

**Cause.** A version had only the day and a fixed step, because a finer clock in plain view would identify the machine.

**Fix.** In part. Claims are [ordered by the clock](../claims-by-the-clock.md), to 1.3 s, in a form that only the block's key can read. Of two heirs, the later wins if it is 2 s later. A takeover has a lead of 21 s over the router that it replaces, whose clock may be a little ahead. A rekey says so if its witnesses contradict its clock.

**Tried and failed.** A rekey went by its witnesses' time if that was later. One witness whose clock was an hour ahead then made a later rekey lose although both signers' clocks were right, so that was undone. A router cannot sign again by itself, since its keys are elsewhere, and a spare claim would lie on a seized router too.

**Elsewhere.** After a claim from a clock that was up to a day ahead, rivals tie until that time has come. One that was further ahead [seldom matters](clock-ahead-once-spoils-later-rekeys.md). A rekey by release 0.3.1 loses to any unseen claim of a later release. [An unseen unlisting](unseen-unlisting-beats-rekey.md) is fixed.

**Cost.** Signing takes about 20 ms for each block. An heir whose clock is hours behind can now lose to an unseen claim of the same day by the router that it replaces, which it used to beat.

**What to try.** This was called a limit, which an independent test, by a model, has refuted in part. If a takeover reported success only after 23 s, every rekey that began afterwards would win. That was built, and passed the short end-to-end tests of rekeys but for one, whose 20 takeovers then outlast its three minutes. There was no time to play the audit and the workloads with it, so it is not in. A rekey could also refuse while witnesses contradict its clock, but one wrong witness could then hold up the rekey after a seizure. Only rekeys that overlap, and a clock that is wrong together with its witnesses, have no fix.

**Test.** `home.TestTheLaterOfTwoHeirsWins` fails without the fix, and `e2e.TestOfTwoRekeysAtOnceTheLoserSaysSoAndHasOtherLinks` shows that the loser is told. `home.TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind` and `home.TestARekeyBeatsATakeoverOfFiveSecondsBefore` are expected to fail. On real routers, two heirs rekeyed 24 blocks within a minute, unseen by each other, and the later won all of them. Before the fix it lost 12.
