# keys-remove-erases-and-denies-it

State: fixed. Rank 1. Harm: lost data.

On a nearly full disk, `wick keys remove` wiped the recovery phrase and every key, and then reported that nothing had been erased.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With room for the small keyring but not for a second `state.json`, the command exited 1 and told the member that the same words could be shown again. They were overwritten.

**Cause.** The command had two commit points. The keyring was wiped inside the callback of `Update`, which then rewrote `state.json` although nothing in it had changed, and that write's error was worded as if it were the first.

**Fix.** `home/commit.go` now holds the one order of writes; see [One point at which a command commits](../one-commit-point.md). The state goes first and is skipped if it is unchanged. The wipe is last. If the wipe itself fails after the file was replaced, the error is `ErrKeysMayBeGone`, and the member is told to keep the paper.

**Elsewhere.** The opposite message, which called the shown words void after that seed had been stored, is gone because a failed change now takes its new secrets back. `block forget` had the same two points: see [block-forget-wipes-key-first](block-forget-wipes-key-first.md).

**Cost.** None in format. A change that needs a new secret can write the keyring twice.

**Test.** `home.TestKeysStayIfRemovingThemFails`, which fails on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
