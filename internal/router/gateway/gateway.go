// Package gateway asks the home gateway to pass a port to this machine, by
// NAT-PMP or UPnP. It speaks to no other machine, and trusts none on the LAN
// that offers to stand in for the gateway.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	routes "github.com/jackpal/gateway"

	"lanternwick.org/wick/internal/core/tunnel/locate"
)

// Lease is how long a gateway is asked to keep a port. Call Map again well before.
const Lease = time.Hour

// Reasons for which there is no port.
var (
	ErrNone   = errors.New("there is no home gateway to ask")
	ErrSilent = errors.New("the gateway does not answer NAT-PMP or UPnP")
	ErrShared = errors.New("the gateway is itself behind another")
)

// Gateway is a home gateway, as seen from one of this machine's addresses.
type Gateway struct {
	address, local netip.Addr
	port           uint16  // on this machine
	held           Receipt // for the port that it last gave us, while that lasts
}

// Find returns the gateway in front of a listening address. It sends nothing.
func Find(listen netip.AddrPort) (Gateway, error) {
	if listen.Addr().IsLoopback() || listen.Port() == 0 {
		return Gateway{}, ErrNone
	}
	ip, err := routes.DiscoverGateway()
	if err != nil {
		return Gateway{}, ErrNone
	}
	address, _ := netip.AddrFromSlice(ip)
	g, err := choose(listen, address.Unmap(), sourceFor)
	if err == nil && !isHomeLink(interfaceOf(g.local)) {
		return Gateway{}, ErrNone
	}
	return g, err
}

// isHomeLink is false for a VPN's interface, whose server looks like a home's gateway if it holds the default route.
// A VPN that imitates Ethernet can be told only by its name.
func isHomeLink(link net.Interface) bool {
	name := strings.ToLower(link.Name)
	return len(link.HardwareAddr) > 0 && link.Flags&net.FlagPointToPoint == 0 && !strings.Contains(name, "vpn") &&
		!slices.ContainsFunc([]string{"tap", "tun", "zt"}, func(start string) bool { return strings.HasPrefix(name, start) })
}

// interfaceOf returns the interface that has an address, or an empty one.
func interfaceOf(local netip.Addr) net.Interface {
	links, _ := net.Interfaces() // a gateway is not asked over an unknown interface
	for _, link := range links {
		addresses, _ := link.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr() == local {
				return link
			}
		}
	}
	return net.Interface{}
}

// anywhere stands for the Internet when the system is asked for a route.
var anywhere = netip.MustParseAddr("203.0.113.1")

// choose accepts a gateway only if it is a home's, and the router's datagrams go
// by it. Under a VPN they do not, and its address is what the member hides.
func choose(listen netip.AddrPort, address netip.Addr, sourceFor func(netip.Addr) netip.Addr) (Gateway, error) {
	if !address.Is4() || !address.IsPrivate() {
		return Gateway{}, ErrNone
	}
	local, bound := sourceFor(address), listen.Addr()
	if !local.IsPrivate() || local != sourceFor(anywhere) || bound.IsValid() && !bound.IsUnspecified() && bound != local {
		return Gateway{}, ErrNone
	}
	return Gateway{address: address, local: local, port: listen.Port()}, nil
}

// sourceFor returns the address that the system would send from. Connecting a UDP socket sends nothing.
func sourceFor(to netip.Addr) netip.Addr {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

var transports = []string{"udp", "tcp"}

// A mapper speaks one protocol to a gateway.
type mapper interface {
	externalIP(context.Context) (netip.Addr, error)
	// add returns the outside port, which need not be the wanted one.
	add(ctx context.Context, transport string, wanted uint16) (outside uint16, lease time.Duration, err error)
	// remove gives back a port that add has just returned.
	remove(ctx context.Context, transport string, outside uint16)
	// release gives back what is still this router's.
	release(context.Context, Receipt)
}

// Mapping is a public address that the gateway passes to this machine.
type Mapping struct {
	Address netip.AddrPort
	Lease   time.Duration
	Receipt Receipt
	by      mapper
}

// A Receipt says which outside port a gateway has given. Some gateways will neither renew a port nor say whose it is,
// so a router that has crashed needs this to know its own.
type Receipt struct {
	Gateway netip.Addr     `json:"gateway"`
	Inside  netip.AddrPort `json:"inside"`
	Outside uint16         `json:"outside"`
	TCP     bool           `json:"tcp,omitempty"` // the same port was given for that too
	Until   time.Time      `json:"until"`         // after which another computer may have it
}

func (r Receipt) covers(transport string, outside uint16) bool {
	return outside == r.Outside && (transport == "udp" || r.TCP)
}

// Map asks for the port, or renews the last one if that is this gateway's. With tcp, it asks for that too.
// It takes about two seconds if nothing answers.
func (g Gateway) Map(ctx context.Context, tcp bool, last Receipt) (Mapping, error) {
	g = g.holding(last)
	mapping, pmpErr := g.mapBy(ctx, newPMP(g), tcp)
	if pmpErr == nil || errors.Is(pmpErr, ErrShared) {
		return mapping, pmpErr
	}
	by, err := findUPnP(ctx, g)
	if err != nil {
		return Mapping{}, pmpErr
	}
	return g.mapBy(ctx, by, tcp)
}

func (g Gateway) holding(last Receipt) Gateway {
	g.held = (Receipt{})
	if last.Gateway == g.address && last.Inside == netip.AddrPortFrom(g.local, g.port) && time.Now().Before(last.Until) {
		g.held = last
	}
	return g
}

func (g Gateway) mapBy(ctx context.Context, by mapper, tcp bool) (Mapping, error) {
	ip, err := by.externalIP(ctx)
	if err != nil {
		return Mapping{}, ErrSilent
	}
	if !locate.Public(ip) {
		return Mapping{}, ErrShared
	}
	got, err := g.findPort(ctx, by, tcp)
	if errors.Is(err, errNoPair) { // UDP is worth having alone
		got, err = g.findPort(ctx, by, false)
	}
	if err != nil {
		return Mapping{}, fmt.Errorf("the gateway refuses to pass port %d: %w", g.port, err)
	}
	receipt := Receipt{g.address, netip.AddrPortFrom(g.local, g.port), got.outside, got.tcp, time.Now().Add(got.lease)}
	return Mapping{netip.AddrPortFrom(ip, got.outside), min(got.lease, Lease), receipt, by}, nil
}

// Release gives the port back. If the gateway does not hear that, the lease runs out.
func (m Mapping) Release(ctx context.Context) {
	if m.by != nil {
		m.by.release(ctx, m.Receipt)
	}
}
