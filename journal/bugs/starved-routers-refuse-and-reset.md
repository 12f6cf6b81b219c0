# starved-routers-refuse-and-reset

State: open. Rank 2. Harm: availability.

Routers that are short of processor time answer late and refuse connections, even in a burst of a few seconds, and may cut off slow downloads.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** The audit's plans `uneven` and `steady` have failed on a starved machine. `return --seed 90031523` fails reliably with its 32 routers [on one core](../../docs/audit.md#too-little-cpu): three runs had 150, 142 and 208 failed requests of about 650. Those that were printed failed within 2 s, during the plan's bursts.

**Cause.** A starved router whose last answer was late refuses every connection that has waited for half a second, but for the newest 32. It cannot tell a burst that it would soon work off from a lasting overload.

**Tried and failed.** Three ways to let a burst wait, each measured with that plan on one core:

| Connections are refused | Failed requests | Why it is not in use |
| --- | --- | --- |
| After 10 s, or as now while over 256 wait | 10, 0, 0, 32 | A backlog outlasts an overload by over 10 s, which a test of the daemon forbids |
| The same, after 3 s | 97, 72, 141 | It gains little, and fails the same test |
| As now, but only once over 256 have waited, or one for 15 s | 0, 0, 0 | It may bring back [slow recovery from an overload](overload-trace.md) |

With the last, that bug's script passed twice and failed twice, and failed once more on cores that had other work. Without it, the script passed its one run beside them. Both clean failures came in runs that had measured a capacity of 170 and 203 pages a second, against 134 to 146 in those that passed, so a noisy machine may be the cause.
But a router lets all who wait go at once when it no longer counts as starved, and they would now be up to 256. Letting them go gradually is left to try, with ten runs each way on a quiet machine.

**Elsewhere.** The resets did not show: `steady` and `overload --seed 10` each passed a run with all their routers on one core. Recovery [is quicker than it was](overload-trace.md), and [no connection waits for ever](starved-router-buries-old-connections.md).

**Test.** `daemon.TestStarvedRoutersAnswerEveryPage` is expected to fail. It shows the pages that are refused or late, and not the resets.
