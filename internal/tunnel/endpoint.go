package tunnel

import (
	"net/netip"
	"time"
)

// Endpoint holds all tunnels of one router. It is not safe for concurrent use.
type Endpoint struct{}

// New returns an Endpoint without friends.
func New(Config, Wire, Handler) *Endpoint { return &Endpoint{} }

// SetPeer adds a friend or updates one.
func (*Endpoint) SetPeer(time.Duration, PeerID, PublicKey, []netip.AddrPort) {}

// RemovePeer forgets a friend.
func (*Endpoint) RemovePeer(time.Duration, PeerID) {}

// Receive takes one datagram.
func (*Endpoint) Receive(time.Duration, netip.AddrPort, []byte) {}

// Wake says that Fill has something.
func (*Endpoint) Wake(PeerID) {}

// Flush runs timers and sends.
func (*Endpoint) Flush(time.Duration) {}

// Deadline is when Flush is next due.
func (*Endpoint) Deadline() time.Duration { return Never }

// SetRateLimit caps sending.
func (*Endpoint) SetRateLimit(int) {}

// Info describes a tunnel.
func (*Endpoint) Info(time.Duration, PeerID) Info { return Info{} }

// Stats returns counters.
func (*Endpoint) Stats() Stats { return Stats{} }
