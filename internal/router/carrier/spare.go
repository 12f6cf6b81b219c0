package carrier

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/udp"
)

// spareWait is how long a datagram may wait for room in the socket, before it is dropped.
const spareWait = 10 * time.Millisecond

// OpenSpare implements tunnel.Host.
func (s *Set) OpenSpare(id tunnel.PeerID) uint16 {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.friends[id]
	if f == nil {
		return 0
	}
	// The old one is still open, so the new one has another number.
	conn, err := udp.ListenPlain(s.sockets, net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.local, 0)).String())
	f.closeSpare()
	if err != nil {
		return 0
	}
	f.spare = conn
	s.workers.Go(func() { s.readSpare(conn) })
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

// CloseSpare implements tunnel.Host.
func (s *Set) CloseSpare(id tunnel.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.friends[id]; f != nil {
		f.closeSpare()
	}
}

func (f *friend) closeSpare() {
	if f.spare != nil {
		_ = f.spare.Close()
		f.spare = nil
	}
}

func (s *Set) readSpare(conn network.UDPConn) {
	in, batch := make([]byte, udp.MaxDatagram), make([][]byte, 1)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(in)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil { // Windows reports ICMP errors here
			batch[0] = in[:n]
			s.deliver(tunnel.Way{Address: from, Carrier: tunnel.SparePort}, batch)
		}
	}
}
