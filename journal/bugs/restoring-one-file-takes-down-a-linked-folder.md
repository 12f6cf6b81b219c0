# restoring-one-file-takes-down-a-linked-folder

State: fixed. Rank 1. Harm: wrong answer.

Restoring one file behind a symbolic link to a folder replaced the link with a real folder, so the other pages there answered 404.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A restore wanted a real folder at each step of a path, and moved aside whatever else it found.

**Fix.** The folder that replaces such a link gets links to the other entries, so no other page changes.

**Cost.** The link becomes a folder of links, and the file keeps its present text under its other name.

**Tried and failed.** The first fix wrote through the link. An independent test of it, by a model, pointed the link at next year's folder, and a restore then overwrote that with last year's pages. The history does not know where a link led.

**Test.** `mirror.TestRestoringAPathBehindALinkChangesNoOtherPage` and `TestReplacingALinkedFolderTakesDownNoOtherPage`.
