# publish-after-recovery-shuts-readers-out

State: fixed. Rank 2. Harm: availability.

After `wick keys recover`, `wick publish --as` shut off the second router and readers' own links without a word.

**Found by.** An independent test that followed the manual as a new member would, by a model.

**Cause.** Any claim on a site of which the router has only the key is a rekey, but only `wick rekey` asked about a seizure and said whom it had shut out.

**Fix.** Every such claim asks and says that, and names `wick link add` for the readers. `wick restore`, `wick keys recover`, `wick status`, `wick site list` and the manual all name `wick rekey NAME` as the next step.

**Elsewhere.** The manual also said that a second router has all files, and that only pen names must be allowed again.

**Cost.** None.

**Test.** `e2e.TestTheFirstClaimAfterARecoverySaysWhomItShutsOut`.
