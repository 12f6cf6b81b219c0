# ping-tells-the-provider

State: fixed. Rank 1. Harm: exposure.

With `wick tun`, `ping library.wick` made the machine ask its provider's name server about the site's address, which names the site.

**Found by.** An independent test of connectors, by a model.

**Cause.** The interface's name server answered only for `.wick`. It refused a reverse lookup, and the C library then asked the next server.

**Fix.** It now answers for the mesh's whole reverse zone, in every class, and over TCP as well as UDP. The zone is also given to systemd-resolved, and is in the manual's line for dnsmasq.

**Elsewhere.** A query over TCP fell through in the same way. Real systemd-resolved and dnsmasq were not run.

**Cost.** A member who uses dnsmasq must add the zone to its line.

**Test.** `tun.TestResolver`, which fails on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
