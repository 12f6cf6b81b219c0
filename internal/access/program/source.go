package program

import (
	"net"
	"net/netip"
	"sync"
)

// Visitors' addresses are the same for all services and routers, so they outlast a restart, and tell nothing of the machine.
// Each range is written with the address that is used first.
var (
	// outsiders are kept for documentation, so no program takes them for its own machine or network. Only root can route them.
	outsiders  = netip.MustParsePrefix("203.0.113.193/26")
	outsiders6 = netip.MustParsePrefix("2001:db8:77::1/120")
	strangers  = netip.MustParsePrefix("127.77.0.1/24")
)

// lookUpPorts are those of programs that, as installed, ask the machine's resolver for each visitor's name and
// grant localhost nothing: FTP, telnet, gopher, finger, IRC and rsync.
var lookUpPorts = []uint16{21, 23, 70, 79, 194, 873, 990, 994, 6660, 6661, 6662, 6663, 6664, 6665, 6666, 6667, 6668, 6669, 6697}

// sources returns the addresses that visitors seem to come from, or the zero prefix for localhost itself.
//
// Many programs trust 127.0.0.1 with their administration, and some trust all of loopback. But only 127.0.0.1 has a name
// on every machine: a look-up of any other goes to the provider's resolver, at a moment that the visitor chooses.
// The machine's real address would be worst, since a program may repeat it. See journal/visitors-address.md.
func (p *Program) sources(to netip.Addr) (netip.Prefix, error) {
	switch from := p.service.From; {
	case from.IsValid() && from.Is4() == to.Is4():
		return netip.PrefixFrom(from, from.BitLen()), nil
	case p.onPort(lookUpPorts), from.IsValid() && to.Is6():
		return netip.Prefix{}, nil
	}
	outside := outsiders
	if to.Is6() {
		outside = outsiders6
	}
	if routed, err := routedHome(outside.Addr()); routed || err != nil {
		return outside, err
	}
	if to.Is6() || !anyLoopback() {
		return netip.Prefix{}, nil
	}
	return strangers, nil
}

// anyLoopback reports whether the system lets us send from all of 127/8.
var anyLoopback = sync.OnceValue(func() bool {
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(strangers.Addr(), 0)))
	return err == nil && probe.Close() == nil
})
