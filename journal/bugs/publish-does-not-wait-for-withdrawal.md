# publish-does-not-wait-for-withdrawal

State: fixed. Rank 2. Harm: exposure.

`wick publish` could replace a folder or end a list without waiting for a friend to store that, and without saying so.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With no friend up it succeeded in silence, and an old disk undid the change.

**Cause.** It waited only for the claim, which had been saved long ago.

**Fix.** It waits for new withdrawals as other commands do, and says if no friend has stored them.

**Tried and failed.** Nothing.

**Elsewhere.** `claim` and `rekey` share the code.

**Cost.** Up to 5 s more.

**Test.** The script `half-a-directory.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in one run of each.
