# history-misdated

State: fixed. Rank 2. Harm: wrong answer.

A restore could give a version from after the time that you asked for, if the first router's clock was slow by under a minute, or by less than its second router's absence.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](wrong-clock-misdates-history.md).

**Cause.** Versions are dated by the first holder's clock. A follower doubted a date only if it missed, by over a minute, the span in which the change must have happened.

**Fix.** A change that comes over 12 s from its date is unsure between that date and its coming, unless the follower has compared the very clock that dated it. The first holder sends a reading with its changes, and says which are from before its start, or before its clock was last set. [Some seconds are left](history-is-seconds-off.md).

**Cost.** If the first router restarts or sleeps between an edit and a follower's return, a restore to a time in between names that file as unsure.

**Tried and failed.** Nothing else was built. To doubt every change that a follower has missed would need no reading, but fail more restores.

**Test.** `mirror.TestARestoreGivesNoLaterVersionThatASlowClockHasDated` and `holders.TestAMissedChangeIsSurelyDatedOnlyByAClockThatWasCompared`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestARestoreIsRightThoughTheClockWasSecondsSlow`.
