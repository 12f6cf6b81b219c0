# recovery-calls-held-files-older

State: fixed. Rank 2. Harm: wrong answer.

After a recovery, `wick status` called files older that were only held back again, and gave advice that did not help.

**Found by.** An independent test that followed the manual as a new member would, by a model.

**Cause.** The second router brought an edition with files that the lost router had been allowed to serve. The new router's scan found them absent, and every such difference had the message for an old disk.

**Fix.** Those that the last survey has found held back are told apart, with `wick allow` as the remedy, or `wick confirm` to take them off the site. The manual says to repeat every `wick allow`.

**Cost.** None. Readers get 503 for such a file until the member has decided.

**Test.** `e2e.TestFilesThatAreHeldBackAfterARecoveryAreNotCalledOlder`.
