# lan-address-publishes-the-routers-ports

State: fixed. Rank 3. Harm: exposure.

If your metrics, proxy or a forward listened on all addresses, you could publish that port by the machine's LAN address without a refusal.

**Found by.** A reading of the code, by a model.

**Cause.** [The check](set-proxy-publishes-the-proxy.md) compared only 127.0.0.1 and ::1, and knew no listener that is written as `:PORT`.

**Fix.** A listener on all addresses is reached at its port by every address of the machine.

**Elsewhere.** A host name other than `localhost` is still not looked up, since the check runs under the router's lock at each visit.

**Cost.** None.

**Test.** `program.TestAPortOfTheRoutersIsKnownAtEveryAddressThatLeadsThere` fails without the fix.
