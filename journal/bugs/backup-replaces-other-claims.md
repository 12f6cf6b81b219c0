# backup-replaces-other-claims

State: fixed. Rank 1. Harm: lost data.

With the keys on paper, `wick backup` replaced a file that held other blocks, and their names, ports and readers were lost.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Two routers without keys wrote to one file in turn. The second exited 0, and the first one's blocks were no longer in it.

**Cause.** A block that the new backup lacked counted as a loss only if the new backup had its key, or no block at all. Ports, readers and nicknames were never compared.

**First fix.** `Backup.Lacks` names the first thing that would be lost: a block, a newer claim, a port, a reader's link, a revocation or a nickname. The command then refuses. A port or nickname may be missing only on the router that made the old file, and a port only under the same claim, since only then can the gap be the member's own doing.

**Tried and failed.** Refusing every missing port would have made `--force` a habit after each `unpublish`, and `--force` also overrides the check for keys.

**Elsewhere.** `keys remove FILE` uses the same check. A backup after recovery from paper has a newer claim and no ports, so it no longer replaces the file that has them.

**What that left.** After `block forget`, or an `unpublish` followed by a rekey, the usual file needs `--force` or a new name. A router on an old disk with the same claim can still write a backup that lacks a later port.

**Its test.** `backup.TestABackupTakesThePlaceOfNoFullerOne`, of which seven cases fail with the old rule. The finder's script passed with and without its trigger, in two runs of each.

**Fix.** That first fix is gone. [A backup is never replaced](../backups-are-never-replaced.md).

**Test.** `backup.txtar` and `backup-keeps.txtar` in `internal/cli`. The latter's case of a port on an old disk fails with the comparison.
