package node

import (
	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/core/witness"
)

// SleepersState returns the state of a router that is off for half of the time, and has drawn nothing yet.
func SleepersState() []byte { return (&state{memory: census.Memory{Absence: 1 << 15}}).encode() }

func (n *Node) DoorSets() *doorset.Sets { return n.sets }

// SkipTries has each stream begin as if so many of its hellos had been lost.
func (n *Node) SkipTries(tries int) {
	n.sessions.Send = func(link claim.Link, try session.Try, seal func(session.Note) []byte) session.Way {
		try.Retry += tries
		return n.send(link, try, seal)
	}
}

// HearTime has a friend tell the router a time.
func (n *Node) HearTime(friend tunnel.PeerID, unix int64) {
	n.hearTime(friend, fixed.Append(nil, &witness.Word{Agreed: unix}))
}
