# slow-witnesses-fail-a-rekey

State: open. Rank 3. Harm: availability.

If the routers that tell yours the time are over 30 s slow, a rekey can lose to an earlier one that it has not seen. It says so and exits with 4, and then wins with `--clock-is-right`.

**Found by.** An independent review of the fix for [rekey-loses-to-rival-of-same-day](rekey-loses-to-rival-of-same-day.md), by a model. Before that fix, such a rekey won.

**Cause.** A claim is dated by the earlier of the machine's clock and its witnesses. In a small island, that may be one router.
The audit's plan `inboxes` met it in both runs of the seed 994643666, and with 159609285. Three of its twelve routers are a day slow, and three witnesses of five decide.
A build that printed every answer showed an even draw. In three runs, routers with right clocks made 30 draws that met a wrong one. Of the 140 answers 34 were slow, and one draw had all three slow routers.
An even draw has them in 6% of cases with all eleven others in reach, and in 12% with nine. A draw without a majority is repeated, which makes that 7% and 16%. Three routers rekey after such a draw, so by this sum 20 to 40% of runs meet the bug.
A router keeps their word for about 12 hours, or until it restarts. That plan's member does as the message says, and the audit counts a breach of **rekey** under this bug's name. It does so only if three routers, each as slow as the message says, were joined to that router at once since it last started.

**Fix.** In part: [two or more friends who all bear out the clock](../time-without-feedback.md) overrule the witnesses. With three slow routers in twelve, 24 of 540 right ones were misled before, and none after.
For a router with one friend, none is possible without the member's word. A right clock beside slow witnesses looks just like a fast clock beside right ones. Going by the clock wins here, but there it makes somebody's later rekey lose, which has reported success. Going by the earlier time harms only the rekey that can say so.

**Tried and failed.** Going by the machine's clock is what the router did before, and `e2e.TestARekeyIsDatedWithinItsRunIfItsWitnessesAreRight` fails with it.
Ignoring only witnesses that are over 30 s behind ended this bug in 10 of 10 runs, but a fast clock then spoilt a later rekey in 10 of 10. Letting them set a claim back by at most 30 s left the bug in all 10.

**Test.** `e2e.TestASlowWitnessMakesNoRekeyLose` is expected to fail. `e2e.TestAMembersWordOverrulesASlowWitness` shows the remedy.
