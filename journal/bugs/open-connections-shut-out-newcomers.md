# open-connections-shut-out-newcomers

State: fixed. Rank 2. Harm: availability.

On a narrow line, about 30 connections that kept asking for pages could have nearly every new visitor of that site refused.

**Found by.** An independent test of [long polls](long-polls-fill-a-busy-site.md), by a model. In one of our two runs of its script, 40 of 50 requests for a page of 2 kB were refused.

**Cause.** An open connection asks again without being admitted, so enough of them kept the backlog full for good.

**Fix.** While fewer than 16 visitors are queued, one that has waited for a second may [overtake the backlog](site-stays-full-after-a-crowd.md). In three runs, all 150 newcomers then had their page within 1.5 s.

**Cost.** The backlog can be a quarter longer.

**Tried and failed.** Nothing.

**Test.** `session.TestAFewNewcomersGetPastABacklogThatStaysFull`.
