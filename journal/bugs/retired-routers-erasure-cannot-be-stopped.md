# retired-routers-erasure-cannot-be-stopped

State: fixed. Rank 2. Harm: lost data.

After you had retired your only second router, neither `--cancel` nor a rekey stopped its erasure.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** The cancellation failed for lack of a second router before it gave its notice, and the block key's signature made the order outlast every later claim.

**Fix.** Both commands give the notices of the first router's own orders, which the retired router reads in the mesh.

**Cost.** A rekey on another computer does not know those orders, and leaves them. The site's key has signed them, so they are no thief's.

**Tried and failed.** Nothing.

**Test.** `e2e.TestWhatBecomesOfAnErasureWhenItsSecondRouterIsShutOff`.
