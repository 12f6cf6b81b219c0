# failed-new-links-strike-later

State: fixed. Rank 1. Harm: lost data.

After a `wick rekey --new-links` that had failed, the next plain `rekey` ended every link for good, while it printed that the links stay.

**Found by.** Two independent tests, of claims and of the operator's tools, by models.

**How it showed.** A full disk let the keyring be written and not the state. Later, a plain rekey left none of five links working.

**Cause.** The count of renewals, from which the links derive, was raised in the keyring first. The next signature took the raised count for a decision.

**Fix.** Counts are written after the state, and one that lags is recovered from the state's list of ended links. See [One point at which a command commits](../one-commit-point.md).

**Elsewhere.** `holder remove`, `claim --unlisted` and a claim after a give-up all sign through `UpdateKeys`, and so have the same order.

**Cost.** None in format.

**Test.** `home.TestAChangeOfKeysThatFailsHasNotHappened` and `home.TestAKeyringThatLagsLosesNothing`, which both fail on the code before the fix. The finder's script passed unchanged with and without its trigger once this fix was in. The [reserve for a full disk](full-disk-blocks-revoking.md) came later, and lets the first rekey succeed, so that script now stops in its set-up. Its replacement deletes the reserve first: it fails on 0.3.1, and passes now with and without its trigger.
