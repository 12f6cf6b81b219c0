# restore-takes-other-network

State: fixed. Rank 3. Harm: wrong answer.

In a directory that had only a `config.toml` of another network, `wick restore` succeeded and left blocks that could not work.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A later `backup` called the key damaged.

**Cause.** The command compared the backup with the settings that it had asked for, and not with those that had stayed.

**Fix.** It reads the settings again after it has made the router, and refuses with the command that changes the network.

**Tried and failed.** Nothing.

**Elsewhere.** `init` is the only other command that makes a router, and it has no backup to compare.

**Cost.** None.

**Test.** The script `half-a-directory.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in one run of each.
