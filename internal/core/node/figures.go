package node

import (
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// Link returns the state of a friend's tunnel.
func (n *Node) Link(p tunnel.PeerID) tunnel.Info { return n.links.Info(n.loop.Now(), p) }

// Outages counts the times that routes have left a friend because its tunnel went down or was stalling.
func (n *Node) Outages(p tunnel.PeerID) uint64 {
	if int(p) >= len(n.friends) {
		return 0
	}
	return n.friends[p].outages
}

// Waits returns how long flows have waited for a friend's link.
func (n *Node) Waits(p tunnel.PeerID) flow.Waits { return n.flows.Waits(route.Friend(p)) }

// Counts are what a router has done since it started to get round failures and slowness.
type Counts struct {
	Hellos    uint64 // sent as a reader
	Retries   uint64 // those that were not the first of their stream
	Stalls    uint64 // those retries whose stream was answered, and then fell silent or only trickled
	Controls  uint64 // tests of its entries
	Probes    uint64 // tests of legs, keepalives included
	Condemned uint64 // legs that failed such a test
	Copies    uint64 // answers that it has sent again by a herald, as a guard

	Openings    uint64 // its streams that began with a request which may travel in a hello
	SecondTrips uint64 // those whose request had to follow the handshake
}

// Counts is cheap.
func (n *Node) Counts() Counts {
	s, l := n.sessions.Counts, n.dialer.Counts
	return Counts{s.Hellos, s.Retries, s.Stalls, l.Controls, l.Probes, l.Condemned, n.door.Copies, s.Openings, s.SecondTrips}
}

// HeldBack returns how long the router's hellos have waited for their turn, in all.
func (n *Node) HeldBack() time.Duration { return n.sessions.Counts.HeldBack }

// Leave says that the router is about to stop. See session.Manager.Leave.
func (n *Node) Leave() { n.sessions.Leave() }

// Left reports, after Leave, whether the other ends of all its streams have heard that they are over.
func (n *Node) Left() bool { return n.sessions.Left() }

// ReviseMemory changes the memory of doors in what Config.Save was given. The lab has no time to let one grow.
func ReviseMemory(raw []byte, revise func(*census.Memory)) ([]byte, error) {
	s, err := decodeState(raw)
	if err != nil {
		return nil, err
	}
	revise(&s.memory)
	return s.encode(), nil
}

// StoredDoors reads the guards and entries from what Config.Save was given, each in order of preference.
func StoredDoors(raw []byte) (guards, entries []doorset.Choice, err error) {
	s, err := decodeState(raw)
	return s.guards, s.entries, err
}
