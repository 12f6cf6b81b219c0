# audit-takes-a-later-deletion-for-a-copy

State: fixed. Rank 2. Harm: checks.

The audit's plan `upgrade-followers` failed on an open bug that it should have named, whenever the uncopied file was deleted later.

**Found by.** A whole run of the checks on 0.7.0, with 69 refusals in 2,126 readings.

**How it showed.** A follower of 0.6.0 heard of a new file, was stopped 0.6 s later, and came back upgraded on the other side of a split. It [refused that file](restarted-follower-refuses-an-edit.md). The first holder deleted the file 2 s after the split began.

**Cause.** The check asked whether the copy had that edit or any later version. A copy without the file passed for one with the later deletion, of which it could not have heard.

**Fix.** Only edits from before the stop count. That names all 69. The same rule now covers only a follower that was stopped as an earlier release, so the present one has no such excuse.

**Tried and failed.** To have the upgraded follower show the earlier state. Release 0.6.0 relayed a new file at once, and stored nothing that shows whether it had. The edit's time is by another machine's clock. Any answer but a refusal could thus be wrong.

**Test.** `check.TestARestartedFollowerIsExpectedOnlyToRefuseWhatItWasCopying` and `check.TestARestartedFollowerIsNeverExpectedToAnswerWrongly`.
