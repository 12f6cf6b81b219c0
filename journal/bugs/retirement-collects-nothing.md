# retirement-collects-nothing

State: fixed. Rank 1. Harm: availability.

In one run of the audit, 89 of 469 deliveries stayed behind when a second router was retired.

**Found by.** The audit of 0.5.0. That run's record is lost, so the cause below was found by reading, and is not proved to be that run's.

**Cause.** The last collection was one pass, which any broken connection ended.

**Fix.** It goes on for as long as it can connect, until four passes in a row bring nothing. A spool that cannot be read shows in the status.

**Cost.** A retirement can take longer, within its old limit.

**Tried and failed.** Nothing else was tried.

**Test.** `inbox.TestALastCollectionOutlastsBrokenConnections`.
