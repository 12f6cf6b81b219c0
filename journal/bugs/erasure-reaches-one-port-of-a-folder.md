# erasure-reaches-one-port-of-a-folder

State: open. Rank 2. Harm: exposure.

If you publish one folder on two ports of a site, you can order or cancel erasures only for the lower port. The command says so, and the second router's member can do it for both.

**Found by.** It is the rest of [erasure-misses-a-folders-other-port](erasure-misses-a-folders-other-port.md).

**Cause.** The router's control interface names a history by its folder's path, and not by its port.

**Fix.** None yet.

**Cost.** None.

**Tried and failed.** Nothing, for lack of time. That interface could take the port too.

**Test.** `e2e.TestAnErasureAndItsCancellationReachAFolderOnEachOfItsPorts`, which is expected to fail.
