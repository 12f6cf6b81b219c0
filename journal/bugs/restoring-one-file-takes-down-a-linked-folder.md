# restoring-one-file-takes-down-a-linked-folder

State: fixed. Rank 1. Harm: wrong answer.

Restoring one file behind a symbolic link to a folder replaced the link with a real folder, so the other pages there answered 404.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A restore wanted a real folder at each step of a path, and moved aside whatever else it found.

**Fix.** With `--only`, a restore writes through links that stay inside the folder. Where a whole restore must replace such a link, the new folder gets links to the other entries.

**Cost.** None.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestAPathIsRestoredThroughALinkedFolder` and `TestReplacingALinkedFolderTakesDownNoOtherPage`.
