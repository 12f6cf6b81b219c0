# starved-routers-refuse-and-reset

State: open. Rank 2. Harm: availability.

Routers that are short of processor time answer late, and may cut off slow downloads. They refuse connections once hundreds wait, or one has waited for 15 s.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** The audit's plans `uneven` and `steady` have failed on a starved machine. `return --seed 90031523` failed reliably with its 32 routers [on one core](../figures/audit.md#too-little-cpu): three runs had 150, 142 and 208 failed requests of about 650. Those that were printed failed within 2 s, during the plan's bursts.

**Cause.** A starved router whose last answer was late refused every connection that had waited for half a second, but for the newest 32. It could not tell a burst that it would soon work off from a lasting overload.
In an overload, its verdict also lapsed whenever it had been on time for 3 s, and each lapse let in all who came.

**Fix.** Only in part, since a processor that is too slow for its load must turn some away. A burst now waits: none is refused until over 256 wait, or one has for 15 s. After that the router counts as starved for 15 s at a time, and a backlog goes gradually.
Three runs of that plan on one core then had 0, 0 and 15 failed requests.

**Tried and failed.** Refusing after 10 s gave 10, 0, 0 and 32, and after 3 s 97, 72 and 141, but a backlog then outlasted an overload by over 10 s. Each later step was played with the script of [overload-trace](overload-trace.md), on a busy machine, mostly two runs at a time:

| Routers | Pages that failed 30 s after the overload, of about 1,200 |
| --- | --- |
| Before [requests waited](../requests-wait.md), and before [filler](../filler.md) | 157, 0 |
| With those | 1, 716 |
| A burst waits, and a backlog goes gradually | 0, 0, 104, 0 |
| **And the verdict lasts 15 s** | 0, 0, 0, 0, 0 |

With the last, 700 to 900 connections were open when the overload ended in its first four runs, against 1,200 to 4,300 in the other runs. These are five runs and not ten.

No rule of admission can end the rest. The test's 30 routers share a processor that finishes all of 60 pages a second. Of 70, 80, 120 and 200, it finishes 66, 64, 59 and 63 in time. The others can only wait or be refused.

**Elsewhere.** The resets did not show in `steady` and `overload --seed 10` with all routers on one core. They did in overload-trace, during the overload. A follower that still runs 0.3.1 also serves old files while it is starved, and the audit prints those under this name.

**Cost.** A connection may wait for 15 s before the first is refused, and a router holds back for up to 15 s after an overload.

**Test.** `engine.TestStarvedRoutersAnswerEveryPage` is expected to fail. `engine.TestABurstThatAStarvedRouterSoonWorksOffIsNotRefused`, `engine.TestABacklogGoesGraduallyOnceTheRouterIsNoLongerStarved` and `engine.TestASwampedRouterHoldsBackThroughPausesInItsStarvation` show the part that is fixed.
