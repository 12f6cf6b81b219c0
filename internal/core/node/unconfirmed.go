package node

import (
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// SetUnconfirmed names the friends who must carry none of this router's own sessions, and are not told its lock; see doorset.Sets.SetUnconfirmed.
func (n *Node) SetUnconfirmed(ids []tunnel.PeerID) {
	friends := make([]route.Friend, len(ids))
	for i, id := range ids {
		friends[i] = route.Friend(id)
	}
	n.owner.SetUnconfirmed(friends)
	n.unconfirmed = ids
	n.confirmFriends()
}
