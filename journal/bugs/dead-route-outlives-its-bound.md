# dead-route-outlives-its-bound

State: open. Rank 3. Harm: availability.

In a mesh whose hops take 0.5 to 2 s, the route to a dead door can outlive it by minutes.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** It was on record for 2 of 24 meshes, with an earlier repair. In 24 simulated meshes of 1,000 routers, 14 now have such a route after 30 s. With the code of 0.3.1, polled each second, 12 had, for 34 to 378 s.

**Cause.** A retraction must follow the slowest chain of next hops. Why some take minutes is not traced.

**Tried and failed.** [Earlier trials](../dead-routes.md#hops-of-up-to-2-s). Nothing new.

**Test.** `route.TestADeadRouteDiesOutInEverySlowMesh`, which is expected to fail.
