# link-remove-leaves-a-second-router-unwarned

State: fixed. Rank 1. Harm: exposure.

`wick link remove` said that a link was revoked at every router, while a second router that was away could still honour it.

**Found by.** The plan for [arbiters that answer](../arbiters-that-answer.md), by a model, from reading. The model of second routers then showed it.

**Cause.** The command succeeded once one friend had stored the notice. Nothing made a second router wait for that notice.

**Fix.** A second router asks its arbiters about the notices of all its links. The command waits until each second router has stored the change, or most of its arbiters have the notice and its earlier leases have ended.
After 30 s it exits with 3 and says why, and `wick doctor` warns for as long as that lasts.

**A first form** waited for ever for a second router that was there but whose disk hung, and so exited with 3. Its arbiters now stand in for it too, after 8.4 s.

**Cost.** The command takes about a second longer while a second router is off, and up to 11 s while one is running out of reach. On the smaller side of a split it no longer succeeds.

**What is left.** A program or an inbox has no arbiters, since both sides of a split must serve it. There a revocation holds once the news has arrived, and the command says so while a second router is away.

**Test.** `e2e.TestARevocationSucceedsOnlyOnceNoSecondRouterCanHonourTheLink`, and the model's invariant **shut** in `replica.TestTheModelFindsEachPlantedBug`.
