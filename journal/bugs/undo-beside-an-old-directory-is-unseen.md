# undo-beside-an-old-directory-is-unseen

State: open. Rank 2. Harm: wrong answer.

If you put back only the first router's directory, and the folder has meanwhile returned to just what that directory last saw, readers get the second router's later files until you run `wick confirm`, as `wick status` asks.

**Found by.** A model that tried [older-remainders](older-remainders.md). Readers got the withdrawn text in 4 of 4 requests, and a deleted file as often.

**Cause.** A whole old disk looks the same, and there the second router's files are the right ones: see [restored-directory-hides-later-edits](restored-directory-hides-later-edits.md).

**Weighed.** A file's date does not tell the two apart, since `cp` gives a restored one a new date. To serve neither version would take those files down after every old disk. Nothing was built.

**Test.** `e2e.TestAnEditThatUndoesWhatAnOldDirectoryHasMissedReachesReaders` is expected to fail.
