# many-links-keep-a-slow-router-from-serving

State: open. Rank 2. Harm: availability.

A second router on a line of 64 kbit/s, for a site with 150 links, takes over only after about 40 s, and later still with more links.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model.

**Cause.** Its questions to all arbiters shared the line, so none was answered within 3 s. Each flow was then given up, and the whole list sent again.

**Part of a fix.** A flow's first answer may take as long as all the questions need at 32 kbit/s. On real routers that took the wait from 59 to 77 s down to 39 s in one run, where 0.7.0 needed 9 s. The rest was not traced.
Each link adds two addresses to a question, where one would do for most sites.

**Cost.** With many links, an arbiter that does not answer is tried by another way only later. The others are asked meanwhile.

**Test.** `node.TestAFollowerWithManyLinksGetsItsLeaseOnANarrowLine` covers that part. `node.TestManyLinksDoNotDelayALease` is expected to fail.
