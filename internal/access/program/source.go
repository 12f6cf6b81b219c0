package program

import (
	"net"
	"net/netip"
	"sync"

	"lanternwick.org/wick/internal/access/visitors"
	"lanternwick.org/wick/internal/network"
)

// strangers are the least trusted addresses that need no help from root. The range is written with the one that is used first.
var strangers = netip.MustParsePrefix("127.77.0.1/24")

// lookUpPorts are those of programs that, as installed, ask the machine's resolver for each visitor's name and
// grant localhost nothing: FTP, telnet, gopher, finger, IRC and rsync.
var lookUpPorts = []uint16{21, 23, 70, 79, 194, 873, 990, 994, 6660, 6661, 6662, 6663, 6664, 6665, 6666, 6667, 6668, 6669, 6697}

// sources returns the addresses that visitors seem to come from, or the zero prefix for localhost itself.
//
// Many programs trust 127.0.0.1 with their administration, and some trust all of loopback. But only 127.0.0.1 has a name
// on every machine: a look-up of a nameless address goes to the provider's resolver, at a moment that the visitor chooses.
// The machine's real address would be worst, since a program may repeat it. See journal/visitors-address.md.
func (p *Program) sources(to netip.Addr) (netip.Prefix, error) {
	outside := visitors.For(to)
	switch from := p.service.From; {
	case from.IsValid() && from.Is4() == to.Is4():
		return netip.PrefixFrom(from, from.BitLen()), nil
	case from.IsValid() && to.Is6(), p.onPort(lookUpPorts) && !visitors.Named(outside.Addr()):
		return netip.Prefix{}, nil
	}
	routed, err := visitors.Routed(outside.Addr())
	if err == nil && p.wantsRoutes() && (!routed || !visitors.Named(outside.Addr())) {
		routed = visitors.PrepareUnasked(outside.Addr()) == nil || routed
	}
	switch {
	case routed || err != nil:
		return outside, err
	case to.Is6() || !anyLoopback() || p.onPort(lookUpPorts):
		return netip.Prefix{}, nil
	}
	return strangers, nil
}

// HasNamelessVisitors reports whether the program would ask a name server, if it looked up a visitor who comes from outside loopback.
func (p *Program) HasNamelessVisitors() bool {
	from, _ := p.usualSource() // Check reports that
	return from.IsValid() && !from.IsLoopback() && !visitors.Named(from)
}

// wantsRoutes reports whether only a route on this machine stands between the program and its refusal.
func (p *Program) wantsRoutes() bool {
	return p.Network == network.Machine && !p.mayPassForLocal() && !strangersPass()
}

// anyLoopback reports whether the system lets us send from all of 127/8.
var anyLoopback = sync.OnceValue(func() bool {
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(strangers.Addr(), 0)))
	return err == nil && probe.Close() == nil
})
