# Gateways that depart from UPnP

**Problem.** 0.2 understood a refusal only by the code that the specification gives it. Of three mock gateways with common faults, none gave the router a lasting port:
one refuses a lease that ends with 402 instead of 725, one calls a renewal a conflict, and one describes itself in Latin-1.

**Codes.** Adding two more codes would have left the next ones. Now any refusal is followed by the same steps: ask for a lease without end; if the port is ours, remove it and
ask again; then try the next port. A refusal with no body counts too. Silence does not, so a dead gateway costs no more time than before.

**Whose port.** Removing blindly would take the port of another computer in the home. So the router asks the gateway where the port leads, and goes by its own last mapping if the gateway
does not say. For the same reason `wick card` asks a running router first, and gives its trial mapping back if none runs. One case remains: after a crash, a gateway that
refuses renewals and will not say whose a port is gives the router the next port.

**Text.** A decoder for every encoding would add their tables to each router, for a name that we never read. All that we need is ASCII, so the rest is dropped before parsing,
in replies as well as descriptions. That also reads UTF-16, and bytes that are not what they are declared to be.
