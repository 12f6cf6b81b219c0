package node

import (
	"slices"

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
