# mending-undoes-an-edit

State: open. Rank 3. Harm: wrong answer.

If you fetch missing files back into your published folder with `wick mirror`, as `wick status` advises, pages that you have edited since the loss get the second router's older text again, and readers see that. The command names your versions, which it moves to `.wick-mirror/changed`. This is new in 0.4.0.

**Found by.** An independent test of the fixes to rebuilds, by a model.

**Cause.** [That mirror](backup-blocks-rescue-by-mirror.md) makes the whole folder a copy of the follower's. It cannot tell an edit from an older backup's version, or from a file that was cut off.

**Tried and failed.** Nothing was built, for lack of time. It could fetch only what is missing, and name the files that differ.

**Test.** `mirror.TestMendingAFolderKeepsAnEditInItsPlace`, which is expected to fail.
