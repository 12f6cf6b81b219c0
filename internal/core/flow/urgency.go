package flow

import (
	"math/bits"
	"time"

	"lanternwick.org/wick/internal/core/route"
)

const (
	// A router counts as carrying bulk for this long after any has waited. Its trickles come more often.
	bulkMemory = time.Second
)

// Urgency ranks a link among those that share the router's uplink, by its shortest transfer. The lowest goes first, and
// equals take turns. Requests rank with pages, so that a flood of them on one link leaves the others their share.
// Downloads rank by when they are due. Bulk never is, so all downloads are equal beside it. See journal/one-pacer.md.
func (s *Switch) Urgency(friend route.Friend) int {
	l := s.link(friend)
	if l == nil || l.filled == 0 || len(l.signals) > 0 {
		return 0
	}
	shortest, now := Size(bits.TrailingZeros16(l.filled)), s.Loop.Now()
	rank := int(min(max(shortest, page), download) - page)
	if shortest.fallsDue() && now >= s.bulkUntil {
		rank += int(max(l.firstDue(now).first.due()-now, 0).Milliseconds())
	}
	return rank
}
