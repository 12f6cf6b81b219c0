# gateway-gives-another-port-after-a-crash

State: fixed. Rank 3. Harm: availability.

After a crash, a home gateway that refuses renewals and will not say whose a port is gave the router another port, so its card named the wrong one.

**Found by.** A reading of the code, for [gateways that depart from UPnP](../gateway-quirks.md).

**How it showed.** With a mock of such a gateway, a second start got port 7466 in place of 7465.

**Cause.** The router removes no mapping that may be another computer's, and its memory of its own was lost in the crash.

**Fix.** It stores which port it was given, by which gateway and until when, in `gateway.json`. After that time the port may be another computer's, and is left alone. The file goes before the port is given back.

**Cost.** One small write at each renewal: twice an hour, or every 15 s while a friend is down and the gateway answers.

**Test.** `gateway.TestARouterKeepsItsPortAfterACrashAtAGatewayThatTellsNothing`, with a mock gateway, and the check of the file in `e2e/homenet`, with miniupnpd.
