# mending-undoes-an-edit

State: fixed. Rank 3. Harm: wrong answer.

When a member fetched missing files back into the published folder with `wick mirror`, pages that had been edited since the loss got the follower's older text again. No release had this.

**Found by.** An independent test of the fixes to rebuilds, by a model.

**Cause.** [That mirror](backup-blocks-rescue-by-mirror.md) made the whole folder a copy of the follower's.

**Fix.** It asks the router when a file last changed before the loss. A file that differs and is not older than that stays. The command names it, and puts the follower's version in `.wick-mirror/changed`. Fetching only what is missing would have kept an older backup's versions, and broken the way back from an old disk. There all is still replaced.

**Cost.** An old version that was restored without its date, or cut off, looks like an edit. It stays unless the member adds `--older`, and the follower then takes it. The later version is kept in the folder, and in the follower's bin.

**Since.** No file's date counts any more. An edit is stamped before the mending begins, which then leaves that path alone. A version that no edition has had therefore counts as an edit, whatever its date.

**Test.** `mirror.TestMendingAFolderKeepsAnEditInItsPlace` and `e2e.TestAMirrorIntoThePublishedFolderBringsBackWhatIsLostAndUndoesNoEdit`.
