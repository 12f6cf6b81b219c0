# gateway-gives-another-port-after-a-crash

State: open. Rank 3. Harm: availability.

After a crash, a home gateway that refuses renewals and will not say whose a port is gives the router another port, so its card names the wrong one.

**Found by.** A reading of the code, for [gateways that depart from UPnP](../gateway-quirks.md).

**Cause.** The router removes no mapping that may be another computer's, and its memory of its own is lost in the crash.

**Tried and failed.** Nothing yet. It could store its last mapping.

**Test.** `gateway.TestARouterKeepsItsPortAfterACrashAtAGatewayThatTellsNothing`, with a mock gateway, which is expected to fail.
