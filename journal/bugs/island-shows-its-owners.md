# island-shows-its-owners

State: fixed. Rank 2. Harm: exposure.

A site that was cut off with a few routers was still served there, so they learned that its owner was among them.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** After a split, flows named 1.4% of owners, against a limit of 0.5%. This was not measured again.

**Cause.** Serving whoever can be reached and hiding who can be reached exclude each other, and serving was the default. See [islands](../islands-and-beacons.md).

**Fix.** A site is neither served nor announced while most of the mesh is out of reach, unless its member gives `--stay-dark=false`. That holds for sites of earlier releases too, and `status` and `doctor` say when a site is dark.
What is left has its own entries: [a guard in the island](guard-sees-its-owner-in-an-island.md), and [meshes of under 16 routers](tiny-mesh-serves-its-islands.md).

**Cost.** Readers on the smaller side of a split lose the sites on their side too. New claims, rekeys and notices of revocations wait there, and their commands say that they are not saved. If over half of the doors that a router remembers go for good, its sites are dark for up to a month.
An upgrade that changes the wire version is such a split, so those who upgrade first are dark until half the mesh has, as an independent test showed. Serving them would show whose sites they are.
A router in its first hour remembers any door, so by our reading a member who mints many and withdraws them could bring that about. [Safe defaults](../safe-defaults.md) has the figures.

**Test.** `node.TestAnIslandDoesNotLearnThatAnOwnerIsInIt` failed before. `node.TestADarkBlockStopsItsDownloadsInAnIslandAndResumesAfter` and half the seeds of `node.TestRandomFaults` play faults with dark sites.
