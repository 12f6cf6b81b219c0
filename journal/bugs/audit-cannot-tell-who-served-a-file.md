# audit-cannot-tell-who-served-a-file

State: open. Rank 2. Harm: checks.

The audit cannot tell which of a folder's routers answered. While one follower may be behind, it passes an old file from any of them.

**Found by.** A review of the project's history, by a model.

**How it showed.** In a planted record, a reader gets a version that was replaced 5 s earlier. **in-step** catches that if the site has no follower, and passes it if it has one, whoever answered. **forward** has been seen to fail only on a planted record.

**Cause.** Two holders' answers are meant to be alike, so that a reader cannot tell them apart. A follower may be behind for the 15 s that are promised, and 5 s more to copy.

**Tried and failed.** [Two ways to tell the holders apart](../audit-0.3.md#telling-who-answered) were given up earlier, and nothing new was tried. The plan `followers` has times when no follower may be behind, and an old file is caught then.

**Test.** `internal.TestTheAuditSeesAFirstHolderServeAnOldVersion`, which is expected to fail.
