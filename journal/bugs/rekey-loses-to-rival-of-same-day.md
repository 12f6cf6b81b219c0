# rekey-loses-to-rival-of-same-day

State: fixed. Rank 2. Harm: wrong answer.

A rekey reported success, and later lost to an earlier one that its router had not seen. It took two rekeys within half a minute, or one wrong clock.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** Two heirs of one day signed the same version, and the hash decided. Once claims had a finer clock, a rekey still lost to a takeover of five seconds before.

**Cause.** A version had only the day and a fixed step. Its first repair gave a takeover a lead of 21 s, and went by the machine's clock alone.

**Fix.** Claims are [ordered by a hidden clock](../claims-by-the-clock.md), and none has a lead. A claim is dated by the earlier of the machine's clock and its witnesses, once that has passed what the later one said as the command began. So if either is right, a rekey beats every claim that was signed before it began. If the two are over 30 s apart, or the claim to beat is dated ahead, the rekey takes effect, but says that it could lose and exits with 4.

**Tried and failed.** A rekey went by its witnesses' time if that was later. One witness whose clock was an hour ahead then made a later rekey lose although both signers' clocks were right. Waiting out the lead was built too, but cost each takeover 23 s, and did nothing for one that was interrupted.

**Elsewhere.** An unlisting, a retirement and the claim of a site that was given up sign in the same way. A clock that is [wrong together with its witnesses](wrong-witnesses-misorder-rekeys.md) still misorders claims.

**Cost.** Such a command takes 1.3 s at least, and as much longer as its clock is off, up to 32 s. It waits up to 8 s for witnesses that have not answered yet. Witnesses that are far behind [can make it lose](slow-witnesses-fail-a-rekey.md), which it then says.

**Test.** `e2e.TestARekeyBeatsEveryUnseenOneThatHadEndedAsItBegan`, `e2e.TestARekeyIsDatedWithinItsRunIfItsWitnessesAreRight` and `home.TestTheLaterOfTwoHeirsWins` fail without the fix. `e2e.TestOfTwoRekeysAtOnceTheLoserSaysSoAndHasOtherLinks` shows that the loser of two that overlap is told.
