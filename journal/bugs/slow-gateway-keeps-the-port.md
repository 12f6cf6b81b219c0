# slow-gateway-keeps-the-port

State: fixed. Rank 3. Harm: exposure.

When its member set `public_addresses` or changed `listen`, a router left the old port open at a slow UPnP gateway until the lease ran out.

**Found by.** Repeated runs of the project's own tests on crowded cores, by a model.

**How it showed.** `homenet.TestTheGatewayIsAskedForAPort` failed 2 runs of 3. The log of miniupnpd ended after the first or the third of the router's four requests.

**Cause.** The router allowed 1 s for all of them. There had been two, until it began to ask whose a port is before it gives that back.

**Fix.** A router that goes on running allows 12 s, which is the usual 3 s for each request. If it is stopped meanwhile, it tries once more as it stops.

**Elsewhere.** A router that is stopping still allows only 1 s, so that a silent gateway does not hold it up. The gateway then keeps the port until the lease ends, as after a crash.

**Cost.** If the gateway has gone silent, the router asks for its new port up to 11 s later.

**Test.** `homenet.TestASlowGatewayGetsItsPortBack` pauses miniupnpd for 1.5 s, and fails without the fix.
