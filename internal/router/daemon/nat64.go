package daemon

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// A network with IPv6 alone may reach IPv4 addresses under a prefix of its own, by NAT64.

// translatorsName has only the two addresses of ownIPv4, so a name server's IPv6 addresses for it show that prefix (RFC 7050).
const translatorsName = "ipv4only.arpa."

var ownIPv4 = [][4]byte{{192, 0, 0, 170}, {192, 0, 0, 171}}

// ipv4Places are the bytes of an IPv6 address that hold the IPv4 one, for each length of prefix (RFC 6052).
var ipv4Places = [][4]int{{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7}}

func mayNeedTranslation(a netip.AddrPort) bool {
	return a.Addr().Is4() && a.Addr().IsGlobalUnicast() && !a.Addr().IsPrivate()
}

// translated returns the translator's forms of the addresses to which this machine has no route. Only such a one causes a look-up.
func (d *Daemon) translated(ctx context.Context, addresses []netip.AddrPort) (found []netip.AddrPort) {
	unrouted := slices.DeleteFunc(slices.Clone(addresses), func(a netip.AddrPort) bool { return !mayNeedTranslation(a) || d.hasRoute(ctx, a) })
	if len(unrouted) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	samples, _ := d.lookUpHost(ctx, "ip6", translatorsName) // most networks have none
	for _, sample := range samples {
		for _, a := range unrouted {
			if ip, ok := translate(sample, a.Addr()); ok {
				found = append(found, netip.AddrPortFrom(ip, a.Port()))
			}
		}
	}
	slices.SortFunc(found, netip.AddrPort.Compare)
	return slices.Compact(found)
}

// hasRoute sends nothing.
func (d *Daemon) hasRoute(ctx context.Context, to netip.AddrPort) bool {
	conn, err := d.sockets.Dial(ctx, net.Dialer{}, "udp", to.String())
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// translate puts an IPv4 address where a sample has one of ownIPv4.
func translate(sample, ip netip.Addr) (netip.Addr, bool) {
	b, four := sample.As16(), ip.As4()
	for _, at := range ipv4Places {
		if sample.Unmap().Is6() && slices.Contains(ownIPv4, [4]byte{b[at[0]], b[at[1]], b[at[2]], b[at[3]]}) {
			b[at[0]], b[at[1]], b[at[2]], b[at[3]] = four[0], four[1], four[2], four[3]
			return netip.AddrFrom16(b), true
		}
	}
	return netip.Addr{}, false
}
