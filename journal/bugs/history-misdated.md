# history-misdated

State: open. Rank 2. Harm: wrong answer.

A restore can give a version from after the time that you asked for, if the first router's clock was slow by under a minute, or by less than its second router's absence.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](wrong-clock-misdates-history.md).

**Cause.** Versions are dated by the first holder's clock. A follower doubts a date only if it misses, by over a minute, the span in which the change must have happened.

**Fix.** None has been tried, for lack of time. At each meeting a follower could compare the two clocks, and call a file unsure for as long as they differ around its change.

**Test.** `mirror.TestARestoreGivesNoLaterVersionThatASlowClockHasDated`, which is expected to fail. It shows both cases.
