# allow-on-old-disk-frees-unnamed-file

State: fixed. Rank 3. Harm: exposure.

`wick allow FOLDER` on an old disk also released a file that had been held back again since, and did not name it. No release had this bug.

**Found by.** An independent test of the fix for [old-disk-undoes-allow](old-disk-undoes-allow.md), by a model.

**How it showed.** The command named one file, and readers got two.

**Cause.** It agreed anew to the files that the old disk allowed already, and printed only the others.

**Fix.** It names those too, and agrees to them anew only while the router has not caught up.

**Tried and failed.** Nothing.

**Elsewhere.** `--always` names them as well.

**Cost.** None.

**Test.** The script `allow-again.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script failed in 3 of 3 runs before the fix, and passed after it, with and without its trigger.
