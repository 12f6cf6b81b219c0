# vpn-gateway-is-asked

State: fixed. Rank 2. Harm: exposure.

Under a VPN that takes the default route, the router asked the VPN's server for a port and for its address.

**Found by.** An independent test of home networks, by a model.

**How it showed.** Two NAT-PMP requests and two UPnP searches went into the tunnel within 8 s.

**Cause.** A VPN was known only by the default gateway and the way out differing.

**Fix.** No gateway is asked over an interface that is point-to-point, has no hardware address, or is named like a VPN's.

**Elsewhere.** `wick card` and `wick init` use the same function. A VPN that imitates Ethernet under another name is still taken for a home network.

**Cost.** None on Ethernet or Wi-Fi.

**Test.** `gateway.TestAVPNThatHoldsTheDefaultRouteIsNoGateway`, which fails on the old code. The script that first showed it passes on real routers, with and without its control, in one run each.
