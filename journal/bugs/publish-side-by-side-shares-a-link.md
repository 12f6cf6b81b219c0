# publish-side-by-side-shares-a-link

State: fixed. Rank 1. Harm: wrong answer.

Two `wick publish` commands at the same moment, for folders of the same name, printed one link, which opened only one of the folders.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The block's name was chosen before the lock was taken. Under the lock, a block of that name was taken for the one that was meant.

**Fix.** The name is chosen again under the lock.

**Elsewhere.** Names that fold together take the same path. `holder join` already chose under the lock.

**Cost.** None.

**Test.** `internal/cli/testdata/side-by-side.txtar`, which failed 5 runs of 5 on 0.3.1. The finder's script passed with and without its trigger, in two runs of each.
