# set-clock-excuses-the-next-pause

State: fixed. Rank 2. Harm: wrong answer.

A virtual machine that was paused within a minute after its clock had been set forward did not catch up, and its programs could answer revoked links. No release had the rule that failed.

**Found by.** An independent test of [the fix for a double catch-up](woken-router-catches-up-twice.md), by a model, in 7 runs of 7. Revoked links got in during two.

**Cause.** A step of the clock excused each friend's next leap for a minute, however long that leap was. The step also counted as a pause that no friend had borne out, so a friend's next word could be taken for a lie.

**Fix.** Only a leap of the known pause's length, within 3 s, is excused. None is if friends have shown a pause in the last ten minutes, since the step may just have made up for that. Only a pause that a friend shows counts against the others.

**Cost.** A machine that sleeps soon after such a pause may catch up twice. A step for no pause at all still excuses a pause of the same length in the next minute.

**Tried and failed.** Bounding the excuse passed the first test and not the finder's script, in which one friend was off. The test now has that case.

**Test.** `node.TestAClockThatIsSetExcusesNoLaterPause`, whose first form failed in all four cases without the fix.
