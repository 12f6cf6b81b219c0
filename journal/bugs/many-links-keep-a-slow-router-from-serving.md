# many-links-keep-a-slow-router-from-serving

State: fixed. Rank 2. Harm: availability.

A second router on a line of 64 kbit/s, for a site with 150 links, took over only after a minute. No release had this bug.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model.

**Cause.** Its questions to all arbiters shared the line, so none was answered within 3 s. Each flow was then given up, and the whole list sent again.

**Fix.** A flow's first answer may take as long as all the questions need at 32 kbit/s.

**Cost.** With many links, an arbiter that does not answer is tried by another way only later. The others are asked meanwhile.

**Test.** `node.TestAFollowerWithManyLinksGetsItsLeaseOnANarrowLine`.
