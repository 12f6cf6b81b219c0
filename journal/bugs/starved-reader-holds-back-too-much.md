# starved-reader-holds-back-too-much

State: fixed. Rank 3. Harm: availability.

On a machine that others kept busy, a router could hold pages back for over 10 s although its member asked for only two or three a second. No release had this.

**Found by.** The project's own tests, on [a machine that lost 40% of its time](../unsteady-tests.md#a-machine-that-lost-40-of-its-time).

**How it showed.** Two of 185 pages failed in the lab's test of every kind of event. We then made the routers believe themselves starved, and gave each link 30 ms. 0.3.1 passed 3 runs of 3, and the new code failed 2 of 3.

**Cause.** A starved router with late answers lets only three connections await an answer. Since [requests wait for the handshake](../requests-wait.md), each holds its place for twice as long, and one to a site that is down holds it for 4 s.

**Fix.** A router at which no more than 32 connections wait, and which has refused none lately, keeps the eight places that it starts with. That trial then passed 6 runs of 6, and the script of [overload-trace](overload-trace.md) passed 6 of 6.

**Tried and failed.** Counting an answer as late only after 2 s failed 1 run of 3. Six places at all times passed 3 of 3, but overload-trace then failed 1 run of 3, with 624 of 1,093 pages. With three places it passed 3 of 3. Its twin without the trace passed 3 of 3 with either.

**Elsewhere.** A router with a real backlog [still answers late](starved-routers-refuse-and-reset.md).

**Cost.** A starved router with few requests works on up to eight at once.

**Test.** `engine.TestAStarvedRouterKeepsUpWithTwoPagesASecond` fails without the fix. `engine.TestNewerConnectionsKeepNoOlderOneWaitingForEver` now uses a swamped router, so that it still has one place.
