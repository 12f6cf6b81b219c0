# backup-hangs-in-locked-folder

State: fixed. Rank 2. Harm: crash or hang.

`flock FOLDER wick backup FOLDER/FILE` never ended, and `keys remove` there blocked every other change.

**Found by.** An independent test of the operator's tools, by a model. The fault came with the fix of [keys-remove-side-by-side-loses-keys](keys-remove-side-by-side-loses-keys.md), and was in no release.

**Cause.** That fix locked the member's own folder, and waited without limit.

**Fix.** The lock is a hidden file of wick's beside the backup, which is removed afterwards. A command gives up after a minute, and says why.

**Cost.** A killed command leaves an empty hidden file, which holds nobody up.

**Test.** `TestOfRoutersThatWriteOneBackupSideBySideOnlyOneSucceeds` in `cmd/wick` now holds a lock on the folder throughout. The finder's script passed. It also passed without its trigger.
