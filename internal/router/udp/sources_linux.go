package udp

import (
	"net/netip"
	"sync"
)

const (
	// maxUnanswered is how many runs leave from a local address without a word
	// back. It may be gone, or on a network that this machine has left.
	maxUnanswered = 32
	// maxSources bounds the table. Strangers can make it forget a friend, but
	// only until that friend's next datagram.
	maxSources = 256
)

// sources remembers which of this machine's addresses each sender wrote to.
// Most machines have several IPv6 addresses, and a friend's firewall drops an
// answer that comes from another one.
type sources struct {
	mu       sync.Mutex
	byRemote map[netip.AddrPort]source
}

type source struct {
	local    [16]byte
	usesLeft int
}

func (s *sources) heard(remote netip.AddrPort, local [16]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRemote == nil || len(s.byRemote) >= maxSources {
		s.byRemote = map[netip.AddrPort]source{}
	}
	s.byRemote[remote] = source{local, maxUnanswered}
}

// take returns the address to send from, unless the system should choose.
func (s *sources) take(remote netip.AddrPort) (local [16]byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.byRemote[remote]
	if known.usesLeft == 0 {
		return local, false
	}
	s.byRemote[remote] = source{known.local, known.usesLeft - 1}
	return known.local, true
}
