# hostile-guards-keep-a-site-down

State: open. Rank 3. Harm: availability.

A hostile guard that cuts visitors' pages off, and takes care to pass its owner's own tests, keeps a site down.

**Found by.** The project's own measurements of an earlier release.

**How it showed.** In virtual time, a guard dropped every long frame on its way to heralds and entries. Two minutes later a page still did not come.

**Cause.** An owner tests its guard with a ping, which such a guard lets through. A probe of a page's length ends at the guard, which answers it.

**Fix.** In part. When a page stalls, the owner has [random doors echo a page](../controls.md) through the guard, and leaves one that cuts those. A guard can still tell such a call from a visit.
An owner whose three guards all dropped its calls could not read its own site. Its fourth hello now starts [a test of the guard with controls](saving-a-claim-has-no-bound.md), and the page comes within 30 s.

**Tried and failed.** Nothing was built for the rest. The owner hears from readers whose pages have stalled, but any reader can say so, and could then try one guard after another.
A test as long as a page would find a guard that cuts every page. But it shows as a page on two of the owner's legs at a time that a reader chooses, and on a slow line that reader can [make it late](pages-move-a-slow-entry-or-guard.md).
A guard could also pass just that test's length. [Polls](../polls.md) has what frequent tests gave away.

**Test.** `node.TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls` and `node.TestASiteLeavesAGuardThatPassesTestsAndCutsPagesShort` fail without the fix. `node.TestASiteLeavesAGuardThatCutsOnlyItsVisitorsPagesShort` is expected to fail.
