# recovery-loses-to-rekey

State: closed. Rank 2. Harm: wrong answer.

A rekey that was made at the very moment after another router's lost to that claim. It said so, and named `wick rekey`.

**Found by.** An independent test of the writers' features, by a model, and one of the project's own tests. Each saw it in 1 of 20 runs.

**How it showed.** Neither run was examined, and the test's first form is lost.

**The try.** Two routers rekeyed one site in turn, each as soon as the other's command had ended. A rekey that has seen the other claim beats it. If the claim is still on its way, the case is [rekey-loses-to-rival-of-same-day](rekey-loses-to-rival-of-same-day.md), which probably explains both runs.

**Closed.** Two claims were made at once, one had to lose, and the loser said so. That is no wrong answer.

**Test.** `e2e.TestOfTwoFriendsWhoRekeyInTurnTheLaterWins` passes in all 20 turns. `e2e.TestOfTwoRekeysAtOnceTheLoserSaysSoAndHasOtherLinks` plays the unseen claim, and gives just what was reported.
