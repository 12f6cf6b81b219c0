package node

import (
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// Link returns the state of a friend's tunnel.
func (n *Node) Link(p tunnel.PeerID) tunnel.Info { return n.links.Info(n.loop.Now(), p) }

// Waits returns how long flows have waited for a friend's link.
func (n *Node) Waits(p tunnel.PeerID) flow.Waits { return n.flows.Waits(route.Friend(p)) }

// StoredDoors reads the guards and entries from what Config.Save was given, each in order of preference.
func StoredDoors(raw []byte) (guards, entries []leg.Seat, err error) {
	s, err := decodeState(raw)
	return s.guards, s.entries, err
}
