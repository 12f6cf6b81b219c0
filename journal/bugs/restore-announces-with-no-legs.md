# restore-announces-with-no-legs

State: fixed. Rank 1. Harm: exposure.

`wick restore` announced a block with the `--legs 0` of an old backup at once, which showed every member whose it was.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The member had gone back to two legs after the backup. The new router was named as the owner within seconds.

**Cause.** A restore paused ports and links, but took the choices about hiding as they were.

**Fix.** A restored block has two legs and one guard, and the command prints how to have the rest back. Only `--resume`, or the first router on the same machine, vouches for less.

**Tried and failed.** Nothing.

**Elsewhere.** `--all-guards` is covered. A `--stay-dark` that was set after the backup cannot be known, and paper does not keep it.

**Cost.** A member who wants fewer legs runs one more command.

**Test.** The script `seizure-later.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in two runs of each.
