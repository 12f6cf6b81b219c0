# block-forget-wipes-key-first

State: fixed. Rank 1. Harm: lost data.

If `wick block forget` could not write the state, the block stayed on the router and was served, but its filed key had already been wiped.

**Found by.** A reading of the code for shared causes, by a model. It was not shown on real routers.

**Cause.** `UpdateKeys` stored the changed keyring before the state, whether the keyring had gained or lost.

**Fix.** Before the state is replaced the keyring may only gain secrets. Erasures follow it. If the erasure then fails, the command says that the block is gone and its key is still there. See [One point at which a command commits](../one-commit-point.md).

**Cost.** None.

**Test.** `home.TestAChangeOfKeysThatFailsHasNotHappened` and `home.TestAKeyringThatLagsLosesNothing`. Both fail on the code before the fix.
