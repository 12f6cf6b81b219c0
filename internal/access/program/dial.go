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
	"syscall"
	"time"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/stream/sockets"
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
	dialer.Control, err = prepareSocket, ErrAbsent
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
	sources, err := p.sources(to.Addr())
	if err != nil {
		return nil, err
	}
	for from := sources.Addr(); ; from = from.Next() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
		if p.service.UDP {
			dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
		}
		conn, err := p.Network.Dial(ctx, dialer, p.kind(), to.String())
		noPort := errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL)
		if !noPort || !sources.Contains(from.Next()) {
			return conn, err
		}
	}
}

// onPort reports whether the service's port in the mesh, or its target's, is one of these.
func (p *Program) onPort(ports []uint16) bool {
	_, own, _ := net.SplitHostPort(p.service.Target)
	return slices.ContainsFunc(ports, func(port uint16) bool { return port == p.service.Port || strconv.Itoa(int(port)) == own })
}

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
