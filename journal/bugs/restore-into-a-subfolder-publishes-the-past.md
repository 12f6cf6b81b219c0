# restore-into-a-subfolder-publishes-the-past

State: fixed. Rank 1. Harm: exposure.

`wick history restore` into a new folder inside the site's own gave readers the withdrawn files, without a word.

**Found by.** An independent test of a member's commands, by a model. Release 0.7.0 has it too.

**Cause.** The command refused a folder that overlaps another site, but excused all of its own site, where only the published folder itself was meant.

**Fix.** It refuses any overlap with what is published, except that very folder.

**Elsewhere.** `wick mirror` had no such excuse. `wick second-router join` has one, for a folder that becomes the copy.

**Cost.** A script that restores below the site's folder now fails, and must name another.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestNoRestoreWritesBelowItsOwnSite`.
