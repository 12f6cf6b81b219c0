package program

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/access/sockets"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

// acceptWait is how long a program may take to accept.
const acceptWait = 20 * time.Second

// localhost is either of these: a program that is told to listen there takes whichever its resolver names first.
var localhost = []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}

// loopbacks returns the addresses to try for a target on this machine's loopback interface, and none for any other.
func loopbacks(target string) (addresses []netip.AddrPort) {
	host, number, _ := net.SplitHostPort(target)
	port, _ := strconv.ParseUint(number, 10, 16)
	var ips []netip.Addr
	switch ip, _ := netip.ParseAddr(host); {
	case strings.EqualFold(strings.TrimSuffix(host, "."), "localhost"), ip.IsUnspecified():
		ips = localhost
	case ip.IsLoopback():
		ips = []netip.Addr{ip.Unmap()}
	}
	for _, ip := range ips {
		addresses = append(addresses, netip.AddrPortFrom(ip, uint16(port)))
	}
	return addresses
}

func (p *Program) kind() string {
	if p.service.UDP {
		return "udp"
	}
	return "tcp"
}

// listeners returns the sockets that the system knows at the target's addresses.
func (p *Program) listeners() (found []sockets.Socket) {
	for _, address := range loopbacks(p.service.Target) {
		if s, listens := p.Network.Listener(p.kind(), address); listens == network.Present {
			found = append(found, s)
		}
	}
	return found
}

func (p *Program) dial(ctx context.Context, reader string) (net.Conn, error) {
	conn, err := p.dialTarget(ctx)
	if err != nil {
		return nil, err
	}
	conn = relay.Guard(conn)
	if p.service.TellReader == home.ByProxyProtocol {
		if _, err := conn.Write(proxyHeader(p.service.Port, reader)); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
	}
	return conn, nil
}

func (p *Program) dialTarget(ctx context.Context) (conn net.Conn, err error) {
	dialer := net.Dialer{Timeout: acceptWait}
	if path, ok := p.service.Socket(); ok {
		return dialSocket(ctx, path)
	}
	addresses := loopbacks(p.service.Target)
	if addresses == nil {
		return p.Network.Dial(ctx, dialer, p.kind(), p.service.Target)
	}
	dialer.Control, err = keepBuffersSmall, ErrAbsent
	for _, to := range addresses {
		if p.service.UDP {
			if _, listens := p.Network.Listener("udp", to); listens == network.Absent { // dialling would succeed all the same
				continue
			}
		}
		if conn, err = p.dialLoopback(ctx, dialer, to); err == nil {
			break
		}
	}
	return conn, err
}

// dialLoopback takes a further address only while the usual one has no port left, since programs tie logins and locks to a visitor's.
func (p *Program) dialLoopback(ctx context.Context, dialer net.Dialer, to netip.AddrPort) (net.Conn, error) {
	usual := p.source(to)
	for from := usual; ; from = from.Next() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
		if p.service.UDP {
			dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
		}
		conn, err := p.Network.Dial(ctx, dialer, p.kind(), to.String())
		noPort := errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL)
		if !noPort || usual != stranger || p.service.From.IsValid() || !strangers.Contains(from.Next()) {
			return conn, err
		}
	}
}

// lookUpPorts are those of programs that, as installed, ask the machine's resolver for each visitor's name and
// grant localhost nothing: FTP, telnet, gopher, finger, IRC and rsync.
var lookUpPorts = []uint16{21, 23, 70, 79, 194, 873, 990, 994, 6660, 6661, 6662, 6663, 6664, 6665, 6666, 6667, 6668, 6669, 6697}

// source returns the address that a visitor seems to come from, or the zero address for localhost itself.
//
// Many programs trust 127.0.0.1 with their administration, so most get another address. But only 127.0.0.1 has a name
// on every machine: a look-up of any other goes to the provider's resolver, at a moment that the visitor chooses.
// The machine's real address would be worst, since a program may repeat it. See journal/visitors-address.md.
func (p *Program) source(to netip.AddrPort) netip.Addr {
	switch {
	case p.service.From.IsValid() && p.service.From.Is4() == to.Addr().Is4():
		return p.service.From
	case !to.Addr().Is4(), p.onPort(lookUpPorts), !anyLoopback():
		return netip.Addr{}
	}
	return stranger
}

// onPort reports whether the service's port in the mesh, or its target's, is one of these.
func (p *Program) onPort(ports []uint16) bool {
	_, own, _ := net.SplitHostPort(p.service.Target)
	return slices.ContainsFunc(ports, func(port uint16) bool { return port == p.service.Port || strconv.Itoa(int(port)) == own })
}

// anyLoopback reports whether the system lets us send from all of 127/8.
var anyLoopback = sync.OnceValue(func() bool {
	probe, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(stranger, 0)))
	return err == nil && probe.Close() == nil
})

// stranger is the same for all services and routers, so it outlasts a restart or a change of holder, and tells nothing of either.
var (
	stranger  = netip.MustParseAddr("127.77.0.1")
	strangers = netip.PrefixFrom(stranger, 24)
)

// CheckNotRouters fails if a service leads to the router's own proxy, forwards or metrics, by which visitors would
// read the mesh as its member, or learn who its friends are.
func CheckNotRouters(service home.Service, settings config.Config, forwards ...home.Forward) error {
	_, proxyPort, _ := net.SplitHostPort(settings.Proxy)
	switch {
	case service.Target == "":
	case slices.ContainsFunc(forwards, func(f home.Forward) bool { return f.UDP == service.UDP && reaches(service.Target, f.Listen) }):
		return fmt.Errorf("%s is one of your forwards, which %w", service.Target, ErrRoutersOwn)
	case service.UDP:
	case reaches(service.Target, settings.Proxy), reaches(service.Target, settings.Metrics),
		settings.CheckProxy() != nil && reaches(service.Target, net.JoinHostPort("127.0.0.1", proxyPort)): // where it then stays
		return fmt.Errorf("%s %w", service.Target, ErrRoutersOwn)
	}
	return nil
}

// reaches reports whether a target leads to what listens on an address of this machine.
func reaches(target, listening string) bool {
	to, at := addressesOf(target), addressesOf(listening)
	host, _, _ := net.SplitHostPort(listening)
	ip, _ := netip.ParseAddr(host)
	everywhere := host == "" || ip.IsUnspecified()
	return target == listening || slices.ContainsFunc(to, func(to netip.AddrPort) bool {
		return slices.Contains(at, to) || everywhere && strings.HasSuffix(listening, ":"+strconv.Itoa(int(to.Port()))) && isOwn(to.Addr())
	})
}

// addressesOf returns what a HOST:PORT stands for, as far as that needs no resolver.
func addressesOf(target string) []netip.AddrPort {
	if address, err := netip.ParseAddrPort(target); err == nil && loopbacks(target) == nil {
		return []netip.AddrPort{netip.AddrPortFrom(address.Addr().Unmap(), address.Port())}
	}
	return loopbacks(target)
}

// isOwn reports whether an address is one of this machine's. A new IPv6 address is listed before a socket can have it.
func isOwn(ip netip.Addr) bool {
	listed, _ := net.InterfaceAddrs() // a sandbox may hide them
	return ip.IsLoopback() || slices.ContainsFunc(listed, func(a net.Addr) bool { return strings.HasPrefix(a.String(), ip.String()+"/") }) ||
		config.CanBindHost(netip.AddrPortFrom(ip, 0).String())
}
