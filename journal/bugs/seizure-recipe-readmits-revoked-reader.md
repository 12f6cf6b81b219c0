# seizure-recipe-readmits-revoked-reader

State: fixed. Rank 2. Harm: exposure.

The recipe for a seizure made a new link for a revoked reader, if the links had been replaced between the backup and the revocation.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `rekey --new-links` named the revoked reader among those to send a link to, and that link worked.

**Cause.** The rekey looked only for revocations of the backup's own links, and carried every name on to the newest.

**Fix.** It derives each reader's link in every renewal that the backup has missed, and drops a reader whose link was revoked in any.

**Tried and failed.** Nothing.

**Elsewhere.** A backup of 0.2 and a plain rekey are in the test. The test against a model found that a further, random link kept such a reader in a backup, and that goes too now.

**Cost.** A reader who was revoked and added again after the backup must be added once more.

**Test.** `home.TestNoOldBackupMakesALinkForARevokedReader`, which fails with the fix taken out. The finder's script passed with and without its trigger, in two runs of each.
