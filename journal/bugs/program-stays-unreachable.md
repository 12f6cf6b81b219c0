# program-stays-unreachable

State: not shown. Rank 1. Harm: availability.

In one run, a program with two routers stayed mostly unreachable for over 30 s after all routers and links had come back.

**Found by.** An independent check of recorded requests against the promises, by a model.

**How it showed.** The second router had been off for 103 s, while links were added and revoked, and the first was then cut off for 80 s. With the mesh whole for 35 s, 3 of 4 requests failed after 45 s. After 90 s the two routers had still not met, and both called the site reachable.

**Cause.** Not traced. One guess is that a near herald had only the second router's tether, and that a reply which sends a reader on never makes it turn to another herald.

**Why no test shows it.** It did not come back in a replay of that seed, or in eight meshes that were built to provoke it.
