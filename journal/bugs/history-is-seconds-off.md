# history-is-seconds-off

State: fixed. Rank 3. Harm: wrong answer.

A restore could miss the time that you asked for by as much as the first router's clock was wrong, if that was within 22 s of its second router's.

**Found by.** What is left of [history-misdated](history-misdated.md).

**Cause.** The first holder adds a secret offset of up to 10 s to its times, since the error of its clock would tell a follower which machine it is.

**Fix.** The follower dates its own history by the agreed time, and no first holder's time is used. A file that changed within 3 s of the time asked for is named as unsure: [History by evidence](../history-by-evidence.md).

**Cost.** A restore to the very second of a change writes that version, but fails. Times from before the upgrade have a margin of 22 s.

**Tried and failed.** The command was made to doubt every file that changed within 12 s and the offset of the time asked for. That failed right restores and left the cause, so it was undone.

**Test.** `history.TestARestoreIsRightThoughTheClockWasSecondsSlow` and `TestARestoreNamesWhatChangedWithinThreeSeconds`.
