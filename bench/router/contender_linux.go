package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
)

const (
	probePort  = 9000
	iperfPort  = 5201
	tunnelPort = 7465
)

// A contender is one routing program, set up on a testbed but not yet running.
type contender interface {
	start(r int) (*process, error)
	// hasAllRoutes reports whether a router's table is complete.
	hasAllRoutes(ctx context.Context, r int, p *process) bool
	// receive passes datagrams for a router's probe port to deliver, until ctx ends.
	receive(ctx context.Context, r int, deliver func([]byte)) error
	// dial returns a way to send datagrams to another router's probe port.
	dial(ctx context.Context, from, to int) (io.WriteCloser, error)
	// iperfHost returns where a client at from finds the iperf3 server at to.
	iperfHost(from, to int) (string, error)
}

// newContender spreads o.blocks evenly over the first o.routers routers.
type newContender func(t *testbed, o options) (contender, error)

func shareOf(r int, o options) int {
	if r >= o.routers {
		return 0
	}
	return (o.blocks + o.routers - 1 - r) / o.routers
}

// ipRouter is what contenders have in common that offer ordinary IPv6.
type ipRouter struct {
	*testbed
	addresses []netip.Addr
}

func (c ipRouter) receive(ctx context.Context, r int, deliver func([]byte)) error {
	return c.inside(r, func() error {
		socket, err := net.ListenUDP("udp6", &net.UDPAddr{Port: probePort})
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		go readDatagrams(socket, deliver)
		return nil
	})
}

func readDatagrams(from io.ReadCloser, deliver func([]byte)) {
	defer from.Close()
	for buffer := make([]byte, 2048); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		deliver(buffer[:n])
	}
}

// unconnected ignores a missing route, which to a probe is just a loss.
type unconnected struct {
	*net.UDPConn
	to netip.AddrPort
}

func (u unconnected) Write(datagram []byte) (int, error) {
	_, _ = u.WriteToUDPAddrPort(datagram, u.to)
	return len(datagram), nil
}

func (c ipRouter) dial(_ context.Context, from, to int) (io.WriteCloser, error) {
	u := unconnected{to: netip.AddrPortFrom(c.addresses[to], probePort)}
	err := c.inside(from, func() (err error) {
		u.UDPConn, err = net.ListenUDP("udp6", nil)
		return err
	})
	return u, err
}

func (c ipRouter) iperfHost(_, to int) (string, error) { return c.addresses[to].String(), nil }

type babeld struct {
	ipRouter
	o    options
	full []int // each router's count of kernel routes, once it has all
}

func newBabeld(t *testbed, o options) (contender, error) {
	c := &babeld{ipRouter{t, make([]netip.Addr, t.routers)}, o, make([]int, t.routers)}
	return c, t.each(func(r int) error {
		c.addresses[r] = netip.MustParseAddr(fmt.Sprintf("fd00:%x::1", r))
		commands := []string{fmt.Sprintf("address add %s/128 dev lo", c.addresses[r])}
		for i := range shareOf(r, o) {
			commands = append(commands, fmt.Sprintf("route add unreachable fd00:%x:%x::/64 proto static", r, i))
		}
		config := fmt.Sprintf("default type wired hello-interval %g update-interval 16\n", o.hello)
		for _, friend := range t.friends(r) {
			config += fmt.Sprintf("interface to%d\n", friend)
		}
		config += "redistribute ip fd00::/16 eq 64 allow\nredistribute local deny\n"
		if err := t.ip(r, commands); err != nil {
			return err
		}
		stats, err := t.run(r, "", "cat", "/proc/self/net/rt6_stats")
		if err != nil {
			return err
		}
		c.full[r] = int(number(strings.Fields(stats)[3], 16)) + o.blocks - shareOf(r, o)
		return os.WriteFile(t.path(r, ".conf"), []byte(config), 0o600)
	})
}

func (c *babeld) start(r int) (*process, error) {
	return c.testbed.start(r, c.cpus(r), "babeld", "-c", c.path(r, ".conf"), "-S", c.path(r, ".state"), "-I", "")
}

func (c *babeld) hasAllRoutes(_ context.Context, r int, p *process) bool {
	return p.kernelRoutes() >= c.full[r]
}

type yggdrasil struct{ ipRouter }

func newYggdrasil(t *testbed, o options) (contender, error) {
	c := yggdrasil{ipRouter{t, make([]netip.Addr, t.routers)}}
	return c, t.each(func(r int) error {
		var config map[string]any
		text, err := output("", "yggdrasil", "-genconf", "-json")
		if err == nil {
			err = json.Unmarshal([]byte(text), &config)
		}
		if err != nil {
			return err
		}
		peers := []string{}
		for _, friend := range t.friends(r) {
			if friend < r {
				peers = append(peers, "tls://"+netip.AddrPortFrom(linkAddress(friend, r), tunnelPort).String())
			}
		}
		config["Peers"], config["Listen"] = peers, []string{fmt.Sprintf("tls://[::]:%d", tunnelPort)}
		config["MulticastInterfaces"], config["AdminListen"], config["IfMTU"] = []string{}, "none", o.mtu
		encoded, _ := json.Marshal(config) // it came from JSON
		if err := os.WriteFile(t.path(r, ".conf"), encoded, 0o600); err != nil {
			return err
		}
		if text, err = output("", "yggdrasil", "-useconffile", t.path(r, ".conf"), "-address"); err == nil {
			c.addresses[r], err = netip.ParseAddr(text)
		}
		return err
	})
}

// start returns once the router listens: Yggdrasil takes a minute to dial again.
func (c yggdrasil) start(r int) (*process, error) {
	p, err := c.testbed.start(r, c.cpus(r), "yggdrasil", "-useconffile", c.path(r, ".conf"))
	if err != nil {
		return nil, err
	}
	return p, p.awaitListening(tunnelPort)
}

// hasAllRoutes is always true, as Yggdrasil keeps no table of destinations.
func (yggdrasil) hasAllRoutes(context.Context, int, *process) bool { return true }
