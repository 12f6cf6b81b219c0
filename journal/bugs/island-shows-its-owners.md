# island-shows-its-owners

State: open. Rank 2. Harm: exposure.

A site that is cut off with a few routers is still served there, so they learn that its owner is among them. A guard in the island sees that even with `--stay-dark`. When two old meshes join, a site's heralds show for weeks which one it came from.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** After a split, flows named 1.4% of owners, against a limit of 0.5%. This was not measured again.

**Cause.** Serving whoever can be reached and hiding who can be reached exclude each other, and serving is the default. See [islands](../islands-and-beacons.md).

**Tried and failed.** The default has no fix that keeps islands served. With `--stay-dark`, closing the leg to a guard in the island was argued and not built. A router knows of a split only when the routes have gone, and its guard hears of that as soon.
A probe that the guard sent in between is answered from inside the island and not from outside. So closing would deceive only a guard that does not look, and would cut off the router's other sites.

**Test.** `node.TestAnIslandDoesNotLearnThatAnOwnerIsInIt`, which is expected to fail.
