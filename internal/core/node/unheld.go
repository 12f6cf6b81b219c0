package node

import "lanternwick.org/wick/internal/core/claim"

// Unheld returns a record to offer straight to friends; see owner.Owner.Unheld.
func (n *Node) Unheld(c claim.Claim, key claim.ServingKey) *claim.Record {
	return n.owner.Unheld(c, key)
}
