# slow-rebuild-keeps-dropped-page

State: fixed. Rank 2. Harm: wrong answer.

If a published folder was missing for 10 seconds and came back with fewer files and no new name, a second router served the dropped pages, and kept back the edited ones, until `wick confirm`.

**Found by.** The developer of [a related fix](rebuild-while-off-keeps-old-site.md), a model.

**How it showed.** The follower still gave the dropped page a minute after the rebuild.

**Cause.** A rebuild that only drops pages leaves the same files as a restore that has paused, and the follower served all that a restore had yet to bring.

**Fix.** It now serves them only while the folder is seen to fill. After 10 s at rest it keeps them back, and readers get the first holder's files. [The design](../lost-folders.md#telling-a-restore-from-a-rebuild) has the options.

**Tried and failed.** Taking such a folder as it is [empties the follower in the middle of a restore](restore-onto-new-share-empties-follower.md).

**Elsewhere.** [A mirror into the published folder](backup-blocks-rescue-by-mirror.md) still gets the missing files.

**Cost.** A dropped page can be served for about 25 s after the rebuild, and then gives 503 [until the member confirms](rebuild-with-shorter-page-is-refused.md). So do the missing files once a restore has paused, or has written one large file under a hidden name.

**Test.** `holders.TestNoOldPageIsServedOrLostAfterARebuild` and `folder.TestCopiesServeMissingFilesOnlyWhileARestoreGoesOn`.
