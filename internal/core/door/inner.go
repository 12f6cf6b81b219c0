package door

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
)

// innerGates remembers which a hello has passed, since many seats have the same.
type innerGates map[claim.PublicKey]bool

// pass reports whether a hello may go on from a seat whose first gate it has passed.
func (g innerGates) pass(s *seat, wish *leg.Wish, hello []byte) bool {
	if s.KeyList == "" {
		return true
	}
	open, checked := g[s.Inner]
	if !checked {
		open = s.InnerAdmits(wish.Inner, hello)
		g[s.Inner] = open
	}
	return open
}

// offerKeyList stands in for a seat's guard, and replies with its key list. The holder has no part in that, so it does not show whether one is up.
func (h *herald) offerKeyList(s *seat) *subflow {
	near, far := h.Dialer.Flows.Pipe()
	far.WriteRecord([]byte(s.KeyList))
	leg.Await(h.loop, far, func([]byte) { far.Close() }) // a close now could overtake so long a record
	return &subflow{end: near}
}
