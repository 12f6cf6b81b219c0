# erasure-reaches-one-port-of-a-folder

State: fixed. Rank 2. Harm: exposure.

If you published one folder on two ports of a site, you could order or cancel erasures only for the lower port.

**Found by.** It is the rest of [erasure-misses-a-folders-other-port](erasure-misses-a-folders-other-port.md).

**Cause.** The router's control interface names a history by its folder's path, and not by its port.

**Fix.** An order names the folder's ID, and one keeper gives it to all copies that have had that folder: [History by evidence](../history-by-evidence.md).

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnErasureAndItsCancellationReachAFolderOnEachOfItsPorts`.
