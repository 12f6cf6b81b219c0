package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/network"
)

// backlog is how many datagrams may be on their way to one socket, or wait there.
const backlog = 8192

type packetConn struct {
	endpoint
	at, to netip.AddrPort // to is set only for one that was dialled
	inbox  []datagram     // in the order of their arrival
}

type datagram struct {
	due  time.Time
	from netip.AddrPort
	data []byte
}

// ListenUDP implements network.Network.
func (p *Process) ListenUDP(address string) (network.UDPConn, error) {
	return p.openUDP(address, netip.AddrPort{})
}

func (p *Process) openUDP(address string, to netip.AddrPort) (network.UDPConn, error) {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	at, err := bind(p, p.machine.sockets, address)
	if err != nil {
		return nil, err
	}
	c := &packetConn{at: at, to: to}
	c.register(p, c, net.UDPAddrFromAddrPort(at), net.UDPAddrFromAddrPort(to))
	p.machine.sockets[at] = c
	return c, nil
}

func (c *packetConn) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	m := c.process.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	if c.closed {
		return 0, failure("write", net.ErrClosed)
	}
	from, peer := c.at, find(m.sockets, to)
	if from.Addr().IsUnspecified() {
		from = netip.AddrPortFrom(localhost, from.Port())
	}
	if peer == nil || len(peer.inbox) >= backlog || c.process.cutOff || peer.process.cutOff {
		return len(p), nil
	}
	due := time.Now().Add(m.delay)
	if len(peer.inbox) == 0 || due.After(peer.inbox[len(peer.inbox)-1].due) {
		time.AfterFunc(m.delay, peer.wake)
	}
	peer.inbox = append(peer.inbox, datagram{due, from, bytes.Clone(p)})
	return len(p), nil
}

func (c *packetConn) ReadFromUDPAddrPort(p []byte) (int, netip.AddrPort, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if err := c.await("read", &c.reading, func() bool { return len(c.inbox) > 0 && time.Until(c.inbox[0].due) <= 0 }); err != nil {
		return 0, netip.AddrPort{}, err
	}
	d := c.inbox[0]
	c.inbox = c.inbox[1:]
	return copy(p, d.data), d.from, nil
}

func (c *packetConn) ReadMsgUDPAddrPort(p, _ []byte) (n, _, _ int, from netip.AddrPort, err error) {
	n, from, err = c.ReadFromUDPAddrPort(p)
	return n, 0, 0, from, err
}

func (c *packetConn) Read(p []byte) (int, error) {
	n, _, err := c.ReadFromUDPAddrPort(p)
	return n, err
}

func (c *packetConn) Write(p []byte) (int, error) { return c.WriteToUDPAddrPort(p, c.to) }

func (c *packetConn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.destroy()
	return nil
}

func (c *packetConn) destroy() {
	if !c.closed {
		c.unregister(c)
		delete(c.process.machine.sockets, c.at)
	}
}
