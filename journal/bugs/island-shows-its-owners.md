# island-shows-its-owners

State: limit. Rank 3. Harm: exposure.

When the mesh splits, a router that has a site's link, or is its guard or herald, can tell which side the owner is on. When two old meshes join, a site's heralds show for weeks which one it came from.

**Found by.** The project's own measurements of an earlier release. Two further entries, on a guard in the island and on meshes of under 16 routers, were parts of this one.

**Why no price removes it.** A site that answers a reader is joined to that reader. To hide this on the larger side, every site there would have to stop whenever any router is cut off, and some router always is.
So the larger side sees which sites have gone, and those are the smaller side's. Darkness on the smaller side withholds the fact only from observers who are all there, and not even from a guard among them: its probe is answered before the owner has heard of the split.

**Tried and failed.** Release 0.6.0 kept every site dark while most of the mesh was out of reach. It hid little and [turned a mesh of laptops off each night](../nights.md).

**An attempt to refute this.** A second model looked for a way round. Another router could answer in the owner's place, but only with a copy of the site, and it is then a second router with a side of its own. That blurs which router is the first, and is what the threat model advises.

**What a member can choose.** `--stay-dark` takes a site down on the smaller side, in a mesh of any size.

**Test.** `node.TestASplitDoesNotShowWhichSideAnOwnerIsOn`, which is expected to fail. `node.TestAnIslandDoesNotLearnThatAnOwnerIsInIt`, `node.TestADarkBlockStopsItsDownloadsInAnIslandAndResumesAfter` and half the seeds of `node.TestRandomFaults` cover `--stay-dark`.
