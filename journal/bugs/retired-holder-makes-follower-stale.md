# retired-holder-makes-follower-stale

State: fixed. Rank 1. Harm: wrong answer.

A follower that returned sometimes served old pages beside a first holder that was up, if a retired follower's router was still running.

**Found by.** An independent test of the core, by a model.

**How it showed.** It showed in 3 of 47 returns, and was not traced.

**Cause.** By reading, the retired router's refused visits made heralds leave the first holder out of their picks, so the follower's looks reached only itself.

**Fix.** Heralds no longer count such refusals against a holder: see [retired-holder-hides-first-holder](retired-holder-hides-first-holder.md).

**Elsewhere.** A holder with `--all-guards` has three picks, so looks from random picks could miss another. A returning follower now looks at least three times, at picks in a row.

**Cost.** None.

**Test.** `holders.TestAReturningFollowerTriesThreePicksForEachHolder`, which fails with random picks. The finder's script passed three times with its trigger, in 24 returns, and once without. Those runs cannot rule out a fault as rare as this one was.
