# dead-route-outlives-its-bound

State: open. Rank 3. Harm: availability.

In a mesh whose hops take 0.5 to 2 s, the route to a dead relay can outlive it by 50 s. Routes to living ones are not held up by that.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** In 14 of 24 simulated meshes of 1,000 routers, such a route was left after 30 s. In 7 it was still there after 400 s.

**Cause.** A retraction must follow the slowest chain of next hops. Where that took longer than the longest hold-down, which was 20 s, routers took one another's dead routes again and again.

**Fix.** In part. A router that has been fooled once may wait for a minute, which ends the circling. It measures its friends' pace again every 5 s, so a wait that an overload made long ends with the overload.

**Tried and failed.** [Earlier trials](../dead-routes.md#hops-of-up-to-2-s), and other hold-downs in the 24 meshes. For the last column, a second router had the door and survived.

| Longest hold-down: at first, and after a relapse | Meshes with a dead route after 30 s | The last is gone after | All have the live route after, at most |
| --- | --- | --- | --- |
| 20 s, 20 s | 14 | Over 150 s | 28 s |
| **20 s, 60 s** | **14** | **50 s** | **28 s** |
| 20 s, 120 s | 14 | 50 s | 28 s |
| 30 s, 60 s | 2 | 55 s | 28 s |
| 60 s, 60 s | 2 | 33 s | 28 s |

A longer first hold-down was not kept. It also meets every first repair of a router behind a slow, full line, whose live routes could then come after more than 30 s.

**Cost.** Two failures within 30 s can leave a router in a very slow mesh without a route for a minute, where it was 20 s.

**Test.** `route.TestADeadRouteIsNotPassedRoundForEver` and `TestAHoldDownEndsWithTheOverloadThatMadeItLong`. `route.TestADeadRouteDiesOutInEverySlowMesh` wants 30 s, and is expected to fail.
