# mirror-leaves-old-disk-with-deleted-page

State: fixed. Rank 3. Harm: wrong answer.

A first holder came back on a disk from before a page was deleted. `wick mirror` into its folder said "up to date", but `status` went on asking for the later files, and no edit reached readers. The only advice left was `wick confirm`, which published the deleted page again.

**Found by.** An independent test of old disks and the advice of `wick doctor`, by a model.

**Cause.** The folder counts as old until it has just the later files. The mirror has no record there, so it took the deleted page for one that the member had added, and said nothing.

**Fix.** While the folder counts as old, the mirror names all that the site's list lacks, and says what follows from it. `status` says to move such files away. Removing them was not built: a page that was written since, or one that is held back, looks the same.

**Cost.** The member moves them by hand. Files that are held back are named too.

**Since.** The edition knows which paths the site has deleted. A mending names just those, and `--delete` moves them to the bin.

**Test.** `e2e.TestAMendingBringsBackWhatAnyFollowerHasAndNamesTheRest`.
