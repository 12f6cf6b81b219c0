# overwritten-file-passes-for-an-edit

State: fixed. Rank 3. Harm: lost data.

If an accident overwrote a file with something that wick never saw, that passed for your edit, and a second router erased the good version after 30 days.

**Found by.** The fix of [lone-loss-passes-for-a-change](lone-loss-passes-for-a-change.md), of which it is the rest.

**Cause.** The disk is then just as after an edit, so both must be treated alike.

**Fix.** Nothing is erased for its age. After 30 days a second router encrypts each version to the site's key, and a restore opens it with that: [History by evidence](../history-by-evidence.md).

**Cost.** Bins grow until a member frees them. Whoever has both the second router and the site's key can read all that was not erased. A mirror has no such key, so its bin stays readable.

**Tried and failed.** Every replaced version was made to wait for `wick confirm` as deleted ones did. A sentence that a writer took out then stayed readable on a friend's disk for good, so that was undone.

**Test.** `history.TestAnOverwrittenFileIsSealedAndNeverErased` and `e2e.TestAnOldVersionIsSealedAndComesBackWithTheSitesKey`.
