# rebuild-while-off-keeps-old-site

State: fixed. Rank 1. Harm: wrong answer.

If a site was built anew with one page fewer while its router was off, readers went on getting all of the old one from the follower.

**Found by.** An independent test of the fixes for lost disks and restores, by a model.

**How it showed.** Both holders were up and "in step", and every reader got the old text of an edited page, and the dropped page. No release had this.

**Cause.** [The fix for restores](restore-across-a-restart-empties-follower.md) took the new folder for an unfinished restore, and the last list then stood for all of it.

**Fix.** A file whose new content no restore explains shows that the member has gone on. It must be newer than the stock, and longer than before, or else at rest for 10 s and not the last to have been written. Where that does not decide, the followers keep their files, but each one that differs or is missing is listed with no size or hash, so that they keep it back.

**Tried and failed.** Taking any changed file for the member's word was weighed and not built. A file that is being copied back looks changed, and so does one from an older backup.

**Elsewhere.** If the router has seen the disk go, the follower still serves the missing files, and keeps back only those that differ. That leaves [a slow rebuild](slow-rebuild-keeps-dropped-page.md) open.

**Cost.** A rebuild that only drops pages cannot be told from a restore. Readers get 503 for those pages until `wick confirm`, as they do for the files that such a restore has yet to bring. A follower that was serving can go on giving them for 20 s. A backup with a longer version of a file, if it is restored without its times, passes for a rebuild.

**Test.** `folder.TestNoCopyServesTheOldPagesOfASiteThatWasBuiltAnew`, which fails with either part of the fix taken out. The finder's script passed twice with its trigger, and once without.
