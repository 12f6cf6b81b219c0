# wrong-clock-misdates-history

State: fixed. Rank 2. Harm: wrong answer.

After an edit while the first router's clock was an hour behind, a restore to any time in that hour gave the new version, and named nothing.

**Found by.** The audit, in its plan `histories`.

**Cause.** Versions are dated by the first holder's clock alone.

**Fix.** A follower knows that a change came after the one before, after it last heard that there was none, and before now. If the change's time misses that span by over a minute, a restore to any time between the two clocks' readings and the time of the change before names the file as unsure, unless another follower has no doubt of that time.

**Not done.** The time is not corrected, since either clock may be the wrong one. Times that never go back would let one clock that was ahead pin all later changes. A clock that is behind by less than a follower's absence is not noticed. Nor, if a follower's clock is behind too, is the time since the change before.

**Test.** `mirror.TestARestoreNamesWhatAWrongClockHasDated` and `mirror.TestARestoreNamesAChangeThatIsDatedBackThoughTheFollowersClockIsWrongToo`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAClockThatNobodyVouchesForGivesNoEvidenceAndSpoilsNone`.
