# other-holders-gate-moves-a-guard

State: fixed. Rank 2. Harm: exposure.

If a site's second router had missed a revocation, as when it was off, any reader who needed three tries could make the first change its guard. With two such routers, a good link could stay shut out. This was in no release.

**Found by.** A model that had not built [inner gates](../inner-gates.md).

**How it showed.** In virtual time the guard moved in 6 of 12 runs, within a minute. With three holders, a page had not come after a minute in 1 of 24 runs of 40 pages. Neither happens in those runs now.

**Cause.** Holders that disagree on revocations have different inner gates, and an absent one's tethers stay for a day or more. The owner's test had only its own key. Where heralds picked the other holder, they answered with a key list, and the guard was blamed.
A reader keeps two keys, and went on picking the same holder while three lists displaced each other.

**Fix.** The test takes keys from lists as a reader does, up to eight times. Both move on to the next holder after every second list.

**Cost.** A hostile guard or herald can draw eight more pings from a test.

**Test.** `node.TestAnotherHoldersInnerGateConvictsNoGuard` and `session.TestAReaderThatKeepsGettingKeyListsAsksEachHolderTwice` fail without the fix.
