# old-disk-undoes-allow

State: fixed. Rank 2. Harm: wrong answer.

`wick allow` on an old disk was undone when the router started, so the file was held back again.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The member had once taken back an agreement in that folder. The command said "Allowed", and readers did not get the file.

**Cause.** One notice stood for a folder's whole agreement, and ended all of it.

**Fix.** What is allowed while the router has not caught up is a grant of its own, with its own notice. It stays when the rest ends, and the next `allow --undo` gives its notice too.

**Tried and failed.** Nothing.

**Elsewhere.** It holds for `--always`, for a file that the old disk had allowed already, which the command names, and after `wick renew`. If the folder had been unpublished, publish it before you allow its files.

**Cost.** Such files are listed twice in `allowed.json`, and the next undo gives one notice for each such command.

**Test.** `home.TestWhatIsAllowedOnAnOldDiskStaysUntilItIsTakenBackAgain`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
