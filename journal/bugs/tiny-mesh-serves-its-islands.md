# tiny-mesh-serves-its-islands

State: open. Rank 3. Harm: exposure.

In a mesh of under 16 routers, a site is still served while most of them are off or cut off, so the rest learn that its owner is among them. `--stay-dark` prevents that.

**Found by.** The model that [made sites stay dark](island-shows-its-owners.md).

**Cause.** So small a mesh is exempt. A few sleeping laptops are most of it, and the threat model promises no hiding among under 30 routers.

**Tried and failed.** Darkness at every size was built first. In a mesh of four, a rekey beside one friend was then never saved, although the member needed it to shut another router out (`stale-friend` among the scripts of `cli`). The rest of the tests of whole routers passed.

**Test.** `node.TestAnIslandOfATinyMeshDoesNotLearnThatAnOwnerIsInIt`, which is expected to fail.
