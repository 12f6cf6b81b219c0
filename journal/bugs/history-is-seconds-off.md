# history-is-seconds-off

State: open. Rank 3. Harm: wrong answer.

A restore can miss the time that you asked for by as much as the first router's clock was wrong, if that was within 22 s of its second router's.

**Found by.** What is left of [history-misdated](history-misdated.md).

**Cause.** The first holder adds a secret offset of up to 10 s to its times, since the error of its clock would tell a follower which machine it is.

**Tried and failed.** The command was made to doubt every file that changed within 12 s and the offset of the time asked for. Three of the 16 end-to-end tests of histories then failed, since right restores with right clocks ended with status 1. The restored files were the same as before, so it added only a warning, and was undone.
A right clock with an offset of -10 s sends just what a clock that is 20 s slow sends with +10 s, so a follower must doubt both or neither. Without the offset 2 s would be left, and no comparison helps if both clocks are wrong alike.

**Test.** `mirror.TestARestoreIsRightThoughTheClockWasSecondsSlow`, which is expected to fail.
