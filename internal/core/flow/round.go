package flow

import (
	"time"

	"lanternwick.org/wick/internal/core/route"
)

// A request's turn is about turnSize bytes. Round counts mostCounted of them, which bounds its work.
const turnSize, mostCounted = 1200, 1024

// Round returns about how long it takes until each request that waits for a friend has had a turn.
// The start of every page is a request, so on a narrow line that can be many seconds.
func (s *Switch) Round(friend route.Friend) time.Duration {
	l, rate, waiting := s.link(friend), s.Health(friend).Rate, 0
	if l == nil || rate <= 0 {
		return 0
	}
	for _, lane := range l.classes[request].lanes {
		for p := lane.first; p != nil && waiting < mostCounted; p = p.next {
			waiting++
		}
	}
	return time.Duration(waiting) * turnSize * time.Second / time.Duration(rate)
}
