# lost-front-page-is-not-found

State: fixed. Rank 2. Harm: wrong answer.

A follower said "not found" of a front page or a folder that had been deleted from its copy.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** With the first holder off, `/` and `/letters/` got 404, while the files in them got 503.

**Cause.** Only files were looked up in the copy's record, and only under their own names.

**Fix.** Folders and front pages are looked up too.

**Elsewhere.** A listing [still omits a lost file](listing-omits-a-lost-file.md).

**Cost.** None.

**Test.** `holders.TestAFollowerDeniesNoFileThatItsMemberHasChanged`, which fails on the code before the fix. The finder's script passed once with its trigger and once without.
