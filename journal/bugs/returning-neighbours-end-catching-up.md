# returning-neighbours-end-catching-up

State: fixed. Rank 2. Harm: wrong answer.

Two friends that woke or restarted together behind a slow line could count themselves as caught up while records were still arriving. They could then send a request to a replaced holder, or answer for a replaced claim.

**Found by.** A model that had not built [the rules for catching up](../growth.md).

**How it showed.** In the directory's tests, one was caught up after two minutes with 7,576 of 8,000 rekeys. At 32 records a second, it was after 50 s, with 1,474 of 2,000.

**Cause.** [The earlier fix](empty-neighbours-end-catching-up.md) held only in a process's first catch-up, and so not after a sleep. It also asked for 50 records a second from each friend. And a router whose only friend was catching up gave that two minutes, and then vouched for it.

**Fix.** In every catch-up, until a caught-up friend has finished, a router waits for any friend that has brought a record in the last 20 s. That ends after 30 minutes. An empty disk needs no rule of its own any more.

**Cost.** While a router has no other friend that is caught up, a hostile one can [hold it up](stalling-friend-delays-the-start.md) for that long, with a new record every 20 s.

**Test.** `directory.TestNeighboursThatReturnTogetherMissNoRekey` fails without the fix.
