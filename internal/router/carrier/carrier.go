// Package carrier takes a tunnel's datagrams where the router's main UDP port
// cannot: from a spare UDP port, or inside TCP connections. The tunnel decides
// when to use which. Until it does, all that exists is one listening socket.
package carrier

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/network"
)

// Deliver hands over datagrams, which are only lent. It may call the Set.
type Deliver func(from tunnel.Way, datagrams [][]byte)

// Set holds a router's carriers. Only Close waits for anything.
type Set struct {
	sockets network.Network
	deliver Deliver
	running context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu        sync.Mutex // guards all below, and every stream's queue
	local     netip.Addr // that sockets are bound to; zero for any
	listener  net.Listener
	friends   map[tunnel.PeerID]*friend
	strangers []net.Conn // accepted and not yet answered, oldest first
}

type friend struct {
	secret  [32]byte
	spare   network.UDPConn
	streams map[tunnel.Way]*stream
}

// New returns a Set that has no friends and does not listen.
func New(sockets network.Network, deliver Deliver) *Set {
	s := &Set{sockets: sockets, deliver: deliver, friends: map[tunnel.PeerID]*friend{}}
	s.running, s.stop = context.WithCancel(context.Background())
	return s
}

// SetFriend adds a friend, with its tunnel.PrivateKey.StreamSecret.
func (s *Set) SetFriend(id tunnel.PeerID, secret [32]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.friends[id]; old == nil || old.secret != secret {
		s.remove(id)
		s.friends[id] = &friend{secret: secret, streams: map[tunnel.Way]*stream{}}
	}
}

// RemoveFriend closes all that belongs to a friend.
func (s *Set) RemoveFriend(id tunnel.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(id)
}

func (s *Set) remove(id tunnel.PeerID) {
	if f := s.friends[id]; f != nil {
		f.hangUp()
		delete(s.friends, id)
	}
}

func (f *friend) hangUp() {
	f.closeSpare()
	for _, c := range f.streams {
		c.end()
	}
}

// Bind has all carriers leave from one IP address, or from any if it is unspecified. It ends listening.
func (s *Set) Bind(local netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.local = local
	if local.IsUnspecified() {
		s.local = netip.Addr{}
	}
	s.stopListening()
	for _, f := range s.friends {
		f.hangUp()
	}
}

// Send implements tunnel.Host.
func (s *Set) Send(id tunnel.PeerID, to tunnel.Way, datagram []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch f := s.friends[id]; {
	case f == nil:
	case to.Carrier.Stream():
		s.sendInStream(f, to, datagram)
	case f.spare != nil:
		_ = f.spare.SetWriteDeadline(time.Now().Add(spareWait))
		_, _ = f.spare.WriteToUDPAddrPort(datagram, to.Address)
	}
}

// Close ends every carrier, and waits until Deliver is no longer called.
func (s *Set) Close() {
	s.mu.Lock()
	s.stop()
	s.stopListening()
	for id := range s.friends {
		s.remove(id)
	}
	s.mu.Unlock()
	s.workers.Wait()
}
