# keys-remove-side-by-side-loses-keys

State: fixed. Rank 1. Harm: lost data.

When two routers ran `wick keys remove` into one file at the same moment, both erased their keys, and the file held only one router's.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Each command checked what the file held and then replaced it, under its own router's lock only.

**First fix.** Writers take turns under a lock on a hidden file beside the backup. A lock on the folder came first, and [could hang](backup-hangs-in-locked-folder.md). A file that was absent is created only if it still is, which also covers a second machine.

**What that left.** On a network share that has no locks, two commands that replace an existing file in the same instant can still collide.

**Its test.** `TestOfRoutersThatWriteOneBackupSideBySideOnlyOneSucceeds` in `cmd/wick` failed 4 runs of 10 without the fix, and none of 10 with it. The finder's script was lost before it could be run again.

**Fix.** That first fix is gone. [A backup is never replaced](../backups-are-never-replaced.md).

**Test.** `cli.TestOfRoutersThatWriteOneBackupSideBySideOnlyOneSucceeds`, and `TestOfRoutersThatWriteOneBackupToAStickOnlyOneSucceeds` on exFAT.
