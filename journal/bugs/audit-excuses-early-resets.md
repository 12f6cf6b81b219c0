# audit-excuses-early-resets

State: fixed. Rank 2. Harm: checks.

The audit passed a small answer that was reset at once when its holder was cut off for half a second. It also passed any new file that was cut short while any of its holders was lost.

**Found by.** A review of the project's history, by a model.

**How it showed.** Commit 3ea5cfc added both excuses after the audit had counted such resets.

**Cause.** The router had been changed to reset pages early, and the check followed it.

**Fix.** The new check **patient** judges every reset that **survives** or **served** excuses by a holder's loss. If that holder still runs, the reader must have waited for 8 s, whatever the answer's size. That is stricter than before 3ea5cfc, when a page that had come all at once was excused. **served** also excuses a new file only if some other follower is in reach, since the first holder has every version.

**Elsewhere.** The router [did break **patient**](slow-holder-is-taken-for-lost.md). A new file that is reset after 8 s is still excused, since a follower that lacks it cannot finish it. A folder's reading has no time of its last byte, so its wait counts from the first.

**Cost.** `audit/run` can now fail where it passed.

**Test.** `check.TestASmallAnswerMustBeWaitedForToo`, and three cases of `check.TestFoldersAreJudgedRightly`. The old tests required two of these records to pass.
