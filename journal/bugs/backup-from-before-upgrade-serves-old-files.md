# backup-from-before-upgrade-serves-old-files

State: fixed. Rank 2. Harm: wrong answer.

A follower did not notice that a backup from 0.3.1 was copied over its directory, and served deleted files when it was alone. No release had this fix or its gap.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** [The note that tells a new owner from a backup](chown-keeps-follower-from-serving.md) named only the file, and counted on the backup to bring an earlier note. This one had none.

**Fix.** The note also has the hash of the file's content.

**Test.** `editionstore.TestEditionsTellABackupFromANewMode`. The finder's script passed once with its trigger, and once without.
