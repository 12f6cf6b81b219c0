package node

import (
	"slices"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
)

// RecordHellos returns what sends the router's next hello again, as a door that had recorded it could.
func (n *Node) RecordHellos() (replay func()) {
	var again func()
	n.sessions.Send = func(link claim.Link, try session.Try, seal func(session.Note) []byte) session.Way {
		return n.send(link, try, func(note session.Note) []byte {
			hello := seal(note)
			if again == nil {
				again = func() { n.send(link, try, func(session.Note) []byte { return slices.Clone(hello) }) }
			}
			return slices.Clone(hello)
		})
	}
	return func() { again() }
}

// OnHello shows each hello that the router sends from now on.
func (n *Node) OnHello(see func(sealed []byte)) {
	n.sessions.Send = func(link claim.Link, try session.Try, seal func(session.Note) []byte) session.Way {
		return n.send(link, try, func(note session.Note) []byte {
			hello := seal(note)
			see(slices.Clone(hello))
			return hello
		})
	}
}

// OnOrder shows the door of each order that the router gets from now on.
func (n *Node) OnOrder(see func(door claim.Address)) {
	ask := n.sessions.AskShelf
	n.sessions.AskShelf = func(block claim.Address, service session.Service, door channel.Peer, hello []byte) *channel.Channel {
		see(door.Address)
		return ask(block, service, door, hello)
	}
}

// FollowsOrder reports whether the router calls a door that a site names.
func (n *Node) FollowsOrder(door channel.Peer) bool {
	return n.sessions.AskShelf(claim.Address{}, session.Service{Kind: session.TCP, Port: 80}, door, nil) != nil
}
