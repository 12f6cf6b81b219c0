# rebuild-while-off-keeps-old-site

State: fixed. Rank 1. Harm: wrong answer.

If a site was built anew with one page fewer while its router was off, readers went on getting all of the old one from the follower.

**Found by.** An independent test of the fixes for lost disks and restores, by a model.

**How it showed.** Both holders were up and "in step", and every reader got the old text of an edited page, and the dropped page. No release had this.

**Cause.** [The fix for restores](restore-across-a-restart-empties-follower.md) took the new folder for an unfinished restore, and the last list then stood for all of it.

**Fix.** A folder that has [something which it never had](../lost-folders.md#telling-a-restore-from-a-rebuild) shows that the member has gone on. Otherwise the followers keep their files, but each one that differs or is missing is listed with no size or hash, so that they keep it back.

**Tried and failed.** Taking any changed file for the member's word was weighed and not built. A file that is being copied back looks changed, and so does one from an older backup.

**Elsewhere.** [A slow rebuild](slow-rebuild-keeps-dropped-page.md) did the same.

**Cost.** A rebuild that adds nothing [needs `wick confirm`](rebuild-with-shorter-page-is-refused.md).

**Test.** `folder.TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad`. The finder's script passed twice with its trigger, and once without.
