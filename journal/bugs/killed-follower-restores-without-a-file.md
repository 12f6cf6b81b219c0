# killed-follower-restores-without-a-file

State: fixed. Rank 1. Harm: wrong answer.

After a second router was killed while it copied, a restore had 399 of 400 files, succeeded, and named nothing.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A file was swapped before its line of history was written. After the start, the record took the new content without ending the old version.

**Fix.** One function ends a version whenever the record replaces one, and finds its bytes in the bin. The record's lines wait until the history's are on the disk, so a full disk loses none either.

**Cost.** The record is written later, so a crash has more files read again. That was not timed.

**Tried and failed.** A line written ahead of each change was weighed and [not built](../history-coverage.md).

**Test.** `mirror.TestAVersionOutlastsACrashBetweenItsMoveAndItsLine` and `TestTheRecordForgetsNoVersionThatTheHistoryCannotStore`.
