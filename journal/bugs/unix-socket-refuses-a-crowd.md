# unix-socket-refuses-a-crowd

State: fixed. Rank 2. Harm: wrong answer.

A busy program on a Unix socket had its visitors refused, with the words that nothing is published there.

**Found by.** An independent test of clients and connectors, by a model, while the other bugs of connections were being fixed.

**How it showed.** Over half of 20 requests at once got 502 from a server with a queue of five.

**Cause.** Linux fails a connection to a Unix socket at once if its queue is full, where TCP waits.

**Fix.** The router tries again, at most 50 ms apart, for the 20 s that any program has to accept.

**Tried and failed.** Nothing.

**Elsewhere.** The router's checks of a program dial the same way. macOS reports a full queue as a refusal, which cannot be told from an absent program.

**Cost.** Waiting visitors are not served in order.

**Test.** `program.TestVisitorsWaitForRoomAtABusyUnixSocket`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
