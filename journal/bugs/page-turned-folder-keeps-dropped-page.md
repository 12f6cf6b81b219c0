# page-turned-folder-keeps-dropped-page

State: fixed. Rank 2. Harm: wrong answer.

If a page had become a folder in a rebuild that passed for a restore, the follower got no list, and went on serving the old site. No release had this.

**Found by.** An independent test of the fixes to rebuilds, by a model.

**Cause.** [A further file](new-page-with-old-time-is-not-copied.md) clashed with a name from the last list, so that no list could be made.

**Fix.** Such a file is left out.

**Cost.** A follower that serves alone does not know of that file until the member has confirmed.

**Test.** `folder.TestAFolderThatWasMadeAnewDropsFilesOnlyIfItHasWhatItNeverHad`.
