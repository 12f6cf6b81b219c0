package node

import (
	"slices"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// fewDoors is a number of doors below which every router opens one, whatever its line.
const fewDoors = 30

// Routeless reports whether a friend offers no route, although it would have a door of its own
// to offer in a mesh this small. That is all that a friend without transit shows of it.
func (n *Node) Routeless(id tunnel.PeerID) bool {
	if !n.CaughtUp() || n.table.Stats().Doors >= fewDoors {
		return false
	}
	return !slices.ContainsFunc(n.table.Doors(nil), func(d route.Door) bool { return n.table.Offers(route.Friend(id), d.Address) })
}

// DeadEnd reports whether a friend in SetFirstHops carries no site, because it reaches the mesh only through this router.
func (n *Node) DeadEnd(id tunnel.PeerID) bool { return n.sets.DeadEnd(route.Friend(id)) }

// Drops reports whether a friend has been found to drop all that it should pass on.
func (n *Node) Drops(id tunnel.PeerID) bool { return n.sets.Shunned(route.Friend(id)) }

// Apart reports whether the router, having no transit, serves no site to a friend's part of the mesh.
func (n *Node) Apart(id tunnel.PeerID) bool { return n.sets.Apart(route.Friend(id)) }
