# mirror-fails-when-folder-becomes-file

State: fixed. Rank 3. Harm: wrong answer.

When a site had put a file in the place of nested folders, `wick mirror --delete` made a right copy, but failed once.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** The command ended with "not a directory".

**Cause.** At its end a pass syncs the folders that it has changed, and it did not expect a file on the way to one that had gone.

**Fix.** Such a folder is passed over, like any that has gone.

**Test.** `mirror.TestAFileTakesThePlaceOfNestedFolders`, which fails on the code before the fix. The finder's script passed in one run with its trigger and in one without.
