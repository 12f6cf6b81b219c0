# undo-on-old-disk-never-reaches-follower

State: fixed. Rank 2. Harm: exposure.

If your first router is back on an old disk and a follower has later files, `wick allow --undo` does not reach that follower, which goes on serving the file. The command fails and says so once the router has heard of those files. Run `wick mirror LINK FOLDER` and then `wick confirm FOLDER`, or unpublish the folder.

**Found by.** An independent test of the fixes to backups and commands, by a model.

**How it showed.** The command succeeded, and `status` said that readers did not get the file. 30 s later all twelve requests got it, with its author's name.

**Cause.** An undo reaches a follower only in the first holder's list, and a follower with later files refuses that list.

**Mended in part, in 0.4.0.** The status marks a folder that is set back. If its block has followers, `allow --undo` fails with the way out, `allow --list` adds a note, and `status` says that followers may still serve the files. The undo also names each follower that is not heard from, since the router cannot know yet what that has. A mirror alone does not end it, as the list lacks the held-back file, so the advice includes `confirm`.

**Tried and failed.** Nothing more was built. The notice that closes the folder would stop the follower only until the next answer, which offers the folder again. Confirming in the member's place would drop the later files. A whole fix has the first holder tell followers which files it holds back, apart from its list, which changes what holders say to each other.

**Fix.** It went with [the new exchange](../holders-that-meet.md). An undo is one stamped deletion, which every holder merges. The warnings of 0.4.0 are gone.

**Test.** `e2e.TestAnUndoOnAnOldDiskReachesTheFollower`.
