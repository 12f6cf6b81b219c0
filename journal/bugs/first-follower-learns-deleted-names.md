# first-follower-learns-deleted-names

State: fixed. Rank 2. Harm: exposure.

A friend who was invited to serve a site got the names of all files that it had ever deleted, and the names, sizes and hashes in folders that were no longer published. No release had this.

**Found by.** An independent test of the holders that merge, by a model.

**Cause.** A deleted path keeps its entry, so that a merge or a restore cannot bring it back, and a new follower gets the whole edition.

**Fix.** Before its first follower joins, a first holder scans, and moves those entries out of the edition into its own records. A later follower still gets the names since then, which [the protocol](../../docs/protocol/holders.md#limits) states.

**Test.** `e2e.TestAFirstFollowerLearnsNoNameThatIsGone`.
