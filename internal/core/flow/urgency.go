package flow

import (
	"math/bits"

	"lanternwick.org/wick/internal/core/route"
)

// Urgency ranks a link among those that share the router's uplink, by its shortest transfer. The lowest goes first, and
// equals take turns. Requests rank with pages, so that a flood of them on one link leaves the others their share.
// All downloads are equal. See journal/one-pacer.md.
func (s *Switch) Urgency(friend route.Friend) int {
	l := s.link(friend)
	if l == nil || l.filled == 0 || len(l.signals) > 0 {
		return 0
	}
	return int(min(max(Size(bits.TrailingZeros16(l.filled)), page), download) - page)
}
