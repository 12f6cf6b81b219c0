# restored-inbox-misses-deliveries

State: fixed. Rank 1. Harm: lost data.

An inbox from a backup worked at once, while the lost router's second router went on taking about half of the deliveries, which stayed there.

**Found by.** An independent test that followed the manual as a new member would, by a model.

**Cause.** A second router gives its deliveries only to the router that invited it, and sends them on only once a newer claim has retired it. Nothing asked for that rekey.

**Fix.** An inbox does not open under a claim that came from a backup, by `wick inbox`, `wick site resume` or `wick restore --resume`. Those commands and `wick status` name `wick rekey NAME`, after which the second router sends on what it has. An inbox that 0.7.0 has opened so stays open, with that warning.

**Tried and failed.** To refuse only if the backup lists a second router would miss one that was invited later. To let any holder of the claim collect would let a second router take another's deliveries.

**Cost.** Two routers can no longer share an inbox by a backup. A second router does that.

**Test.** `e2e.TestARestoredInboxOpensOnlyOnceItWouldGetEveryDelivery`.
