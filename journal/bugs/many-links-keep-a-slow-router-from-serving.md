# many-links-keep-a-slow-router-from-serving

State: open. Rank 2. Harm: availability.

A second router on a line of 64 kbit/s, for a site with 400 links, takes over only after more than 30 s.

**Found by.** An independent test of [arbiters that answer](../arbiters-that-answer.md), by a model.

**Cause.** Its questions to all arbiters shared the line, so none was answered within 3 s. Each flow was then given up, and the whole list sent again.

**Part of a fix.** A flow's first answer may take as long as all the questions need at 32 kbit/s. On real routers that took the wait from 59 to 77 s down to 39 s in one run, where 0.7.0 needed 9 s.
The first round also went to all arbiters at once. A long question now goes to just enough of them, until one has answered or all have had their time.

| Links | Seconds until the site is back, before that change | After it |
| --- | --- | --- |
| 0 | Not run | 14 |
| 150 | 20, 39 | 15, 20, 27 |
| 400 | 33, 40 | 31, 34 |

Those are all runs, on real routers with the one pacer and crowded cores.

**A wrong guess.** Each link was thought to add two addresses to a question, of which one could go. A follower lacks the key of the second: with 20 links, a whole router asked about 22 addresses and 19 others. So each adds one.

**Left to try.** The follower could ask only for the notice that counts one more revocation, and for all links only if that exists. That was not built, since it is not yet safe.
Two holders that each revoke a link, or an old disk that revokes one, give the same count for different links. `wick link remove` could then succeed while the follower honours the link.

**Cost.** With many links, an arbiter that does not answer is tried by another way only later. The others are asked meanwhile.

**Test.** `node.TestAFollowerWithManyLinksGetsItsLeaseOnANarrowLine` and `node.TestALongQuestionGoesToJustEnoughArbitersAtFirst` cover those parts. `node.TestManyLinksDoNotDelayALease` is expected to fail.
