# restore-revives-dropped-port

State: fixed. Rank 1. Harm: exposure.

When a block returned to its first router through `restore` or `rekey`, that router served a port again that had been dropped on the other one.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The first report had no script left. It showed again on real routers, with a block that moved away, lost a folder, and moved back.

**Cause.** The first router kept its old ports while it was superseded, and served them once it had the newest claim.

**Fix.** Both commands pause those ports and list them. `restore --resume` resumes only the ports that the backup has.

**Tried and failed.** Pausing at every rekey that meets a newer claim was ruled out by reading: it would undo `restore --resume` before a rekey.

**Elsewhere.** `claim` of a given-up block does the same. A claim from a backup was [mended later](rekey-on-restored-router-revives-dropped-port.md).

**Cost.** Taking a block back needs `wick block resume`, also on an old disk after a rekey.

**Test.** The script `moved-back.txtar` of `internal/cli.TestScripts`, which fails without the fix. `backup.TestNoDiskBackupOrPaperOverrulesTheMembersLastWord` fails without it too.
