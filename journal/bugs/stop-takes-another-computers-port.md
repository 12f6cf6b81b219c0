# stop-takes-another-computers-port

State: fixed. Rank 3. Harm: availability.

A router that stopped could remove another computer's port from the home gateway, if it had the same number as the router's own.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A mock gateway passed TCP port 7465 to another computer. The router got that port for UDP only, and deleted both when it stopped.

**Cause.** The router gave back both transports without asking whose they were, and many gateways delete whatever is named.

**Fix.** It asks the gateway first. If that does not say, it goes by its receipt, which now records whether TCP was given, and counts only until the lease ends.

**Elsewhere.** A renewal made the same mistake at a gateway that answers no look-up, and so did a stop after the machine had slept past its lease. NAT-PMP names the inside port, so it cannot touch another computer's.

**Cost.** Two more requests at a stop, and one more field in `gateway.json`.

**Test.** `gateway.TestARouterTakesNoPortOfAnotherComputers`, which fails with the fix taken out. The script passed once, and once with its control.
