# hello-fuzzer-knows-no-slot-cover

State: fixed. Rank 3. Harm: checks.

CI's fuzzing failed now and then on a hello that was read rightly.

**Found by.** A run of `.ci/run`, in which `FuzzHello` drew a hello with the cover of a slot.

**Cause.** The fuzz target demanded that every covered hello counts as withholding its link's pass. That stopped being the rule when slots' covers came (`97e10348`): no link's pass ever lies under one, so such a hello says itself whether a pass is withheld. While its cover is shut it has no name, and is admitted only where a visitor without a pass is. The target had no seed with that cover, and 1,000 draws seldom make one.

**Fix.** The target demands the exact value for each cover, and also that nothing is read from under one. The product is unchanged.

**Cost.** None for members. The target now states the same rule as the code, so it cannot show that this rule is wrong.

**Test.** `session.FuzzHello`, whose seeds now have the failing input, a slot's cover and an unknown one.
