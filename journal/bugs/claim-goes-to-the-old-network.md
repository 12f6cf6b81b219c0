# claim-goes-to-the-old-network

State: fixed. Rank 3. Harm: availability.

After `wick set network` and before a restart, `wick publish` waited for minutes for a friend to save a claim that none could accept, and the setting could no longer be put back.

**Found by.** A reading of the code, by a model.

**How it showed.** On two real routers the command had not returned after 40 s.

**Cause.** The command signed for the network in the settings, and the router held that claim on the one that it still ran on.

**Fix.** A command that would give a router its first block refuses while the two differ.

**Tried and failed.** Nothing.

**Elsewhere.** `claim`, `restore`, `keys recover` and `holder join` have the same check. `wick set` already refuses another network once there are blocks.

**Cost.** None.

**Test.** The script `doctor.txtar` of `internal/cli.TestScripts`, which fails without the fix.
