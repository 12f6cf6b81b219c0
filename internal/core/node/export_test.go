package node

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/session"
)

func (n *Node) DoorSets() *doorset.Sets { return n.sets }

// SkipTries has each stream begin as if so many of its hellos had been lost.
func (n *Node) SkipTries(tries int) {
	n.sessions.Send = func(link claim.Link, try session.Try, seal func(session.Note) []byte) session.Way {
		try.Retry += tries
		return n.send(link, try, seal)
	}
}
