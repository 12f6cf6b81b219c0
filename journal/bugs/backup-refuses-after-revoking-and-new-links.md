# backup-refuses-after-revoking-and-new-links

State: fixed. Rank 2. Harm: wrong answer.

After you had revoked a reader and run `wick rekey --new-links`, `wick backup` refused to replace its last file, since that had the reader's dead link. A scheduled backup then stayed stale. No release had this.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A missing reader was excused only by the list of revoked links, which new links empty.

**Fix.** On the router that made the old backup, new links excuse it too, in either order of the two commands.

**Cost.** If that router has also forgotten the block and brought it back from paper, with the same ports, a backup may drop the names of readers whose links are dead.

**Test.** `backup.TestABackupTakesThePlaceOfNoFullerOne` fails without the fix. The finder's script passed once with its trigger and once without.
