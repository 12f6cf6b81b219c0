# full-disk-erasure-leaves-the-text

State: fixed. Rank 2. Harm: exposure.

An erasure on a full second router could report success, and leave the text there.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** An erasure goes through the bin, and a full disk can keep an ended version from getting there.

**Fix.** `--now` erases what it can, and fails while such a version lies at its name. An order from the first router is refused while the copy has failed to move one.

**Cost.** The member must make room and repeat the command.

**Tried and failed.** Nothing.

**Test.** `mirror.TestNoErasureSucceedsWhileAFullDiskKeepsTheTextAtItsName`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestNoErasureSucceedsWhileItsTextIsStillAtItsName`.
