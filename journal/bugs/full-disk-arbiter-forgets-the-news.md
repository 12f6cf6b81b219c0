# full-disk-arbiter-forgets-the-news

State: fixed. Rank 2. Harm: wrong answer.

An arbiter whose `claims.db` had been emptied, or whose disk was full, lost news at a restart, and a second router then served an earlier page and a revoked link.

**Found by.** An independent test of disk faults, by a model.

**Cause.** Only a missing `claims.db` counted as lost records, and a door counted as an arbiter while it had news only in memory.

**Fix.** A new file gets its header at once, so an empty one has been emptied, and shuts the door until friends have given the records back. For the full disk, see [arbiters that answer](../arbiters-that-answer.md). In one run with that rule, `wick link remove` exited with 3 beside the full arbiter, and said that a second router may still accept the link.

**Cost.** A router whose 0.7.0 never stored a record shuts its door once, until it has heard its friends.

**Test.** `daemon.TestOnlyAFileOfClaimsThatWasEmptiedCountsAsLost` has the emptied file.
