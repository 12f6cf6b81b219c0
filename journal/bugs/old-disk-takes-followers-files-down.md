# old-disk-takes-followers-files-down

State: fixed. Rank 3. Harm: availability.

After a first router's directory and folder were put back together, every file that had changed since gave 503, although a second router had it.

**Found by.** The audit's plan `merges`, with the seeds 283865580 and 573364221.

**Cause.** [The doubt of restores](restore-in-place-passes-for-edits.md) took an old date for a restore even if the file was just as this disk had last seen it. It is a regression of that fix.

**Fix.** Only a file that has changed since its last scan is judged so. For any other, the edition's later version is served, and `wick status` asks the member to fetch it.

**Cost.** None.

**Test.** `holders.TestAnOldDiskWithItsOldFolderTakesNoFileOfAFollowerDown`.
