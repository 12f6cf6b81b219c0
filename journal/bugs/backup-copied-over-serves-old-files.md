# backup-copied-over-serves-old-files

State: fixed. Rank 2. Harm: wrong answer.

After `cp -a` of a backup over its directory, a follower that was alone served old files.

**Found by.** An independent test of the fixes to followers, by a model.

**How it showed.** Readers got the text from before the backup's next edit.

**Cause.** A fix of [chown-keeps-follower-from-serving](chown-keeps-follower-from-serving.md) took a file with its old times of birth and of writing for the original. `cp -a` keeps both.

**Fix.** That fix was undone.

**Cost.** The other bug needed another fix.

**Test.** `home.TestABackupThatIsCopiedOverADirectoryIsNoticed`, which fails with that fix in place. The finder's script passes with and without its trigger.
