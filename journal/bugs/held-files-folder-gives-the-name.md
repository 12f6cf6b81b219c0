# held-files-folder-gives-the-name

State: fixed. Rank 1. Harm: exposure.

A folder that was named after an author was listed, although its only file was held back for having that name.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** Only files were judged. Every directory was published.

**Fix.** A directory that has files, all of which are held back, is held back too, with the empty directories in it. It is in no edition, so no second router, mirror or list has it.

**Cost.** A scan opens each directory once more, and looks at its names until one is published. A scan that finds such a directory coming or going is repeated for the whole folder.

**Tried and failed.** Hiding every directory without a published file is simpler, but a mirror of an archive must keep empty directories, as a git repository needs them. So a directory's name shows while it is empty, and once it has any published file.
The first form judged only the names that a notification had named. The seeded test of notifications then found a list that differed from a whole scan's, with seed 7.

**Test.** `folder.TestAFolderWithOnlyHeldBackFilesIsNotNamed` and `folder.TestHintsAloneKeepTheEditionAsAWholeScanWould`.
