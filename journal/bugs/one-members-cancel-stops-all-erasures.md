# one-members-cancel-stops-all-erasures

State: fixed. Rank 2. Harm: exposure.

If one second router's member cancelled an erasure, the site's other second routers kept the text too, and nobody was told.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** All copies share an order's token, and the notice of a cancellation came from that alone.

**Fix.** A second router's notice also comes from its invitation. The command says that the others still erase.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestASecondRoutersMemberCancelsForThatRouterAlone`.
