# emptied-settings-lift-the-caps

State: fixed. Rank 2. Harm: exposure.

After a failed save had emptied `config.toml`, the router could run with no cap and no `first_hop_friends`, without a word.

**Found by.** A trial of what members type, by a model.

**How it showed.** The router refused the empty file, but `wick set` added its one line to it, after which it passed. So did a file that was cut off within its opening comment.

**Cause.** The check came after the edit, and counted comments as content.

**Fix.** A file with no entry is refused where it is read, for every command.

**Tried and failed.** Nothing.

**Elsewhere.** A file that has lost only its later lines looks like one from which the member has deleted them, and is taken at its word.

**Test.** `home.TestAnEmptiedConfigNeverPassesForTheDefaults` fails without the fix.
