# dead-route-outlives-its-bound

State: open. Rank 3. Harm: availability.

In a mesh whose hops take 0.5 to 2 s, the route to a dead door can outlive it by minutes, or longer.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** It was on record for 2 of 24 meshes, with an earlier repair. In 24 simulated meshes of 1,000 routers, 14 now have such a route after 30 s. With the code of 0.3.1, polled each second, 12 had, for 34 to 378 s.

**Cause.** A retraction must follow the slowest chain of next hops. Where that takes longer than the longest hold-down, which is 20 s, routers take one another's dead routes again and again.

**Tried and failed.** [Earlier trials](../dead-routes.md#hops-of-up-to-2-s), and longer hold-downs in the 24 meshes.

| Longest hold-down: at first, and after a relapse | Meshes with a route after 30 s | The last is gone after |
| --- | --- | --- |
| 20 s, 20 s, as now | 14 | Over 400 s, in 7 meshes |
| 20 s, 28 s | 14 | 399 s |
| 25 s, 25 s | 7 | Over 400 s |
| 20 s, 60 s | 14 | 50 s |
| 60 s, 60 s | 2 | 33 s |

None was kept. A live route is held down as long, and the pace is only measured at a retraction. So after an overload a router could go without a route for a minute.

**What to try.** 60 s, with the pace measured again while a repair waits.

**Test.** `route.TestADeadRouteDiesOutInEverySlowMesh`, which is expected to fail.
