package play

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/audit/plan"
)

// lineBuffer is the longest queue at a link with a rate.
const lineBuffer = 250 * time.Millisecond

// A line works out when one direction of a link delivers what it is given.
type line struct {
	plan.Link
	free     time.Time // when all that it has taken is sent
	nextHold time.Time
}

// carry returns when some bytes arrive, unless the buffer has no room for them.
func (l *line) carry(now time.Time, size int) (due time.Time, fits bool) {
	if l.free.Before(now) {
		l.free = now
	}
	if l.Rate > 0 {
		if l.free.Sub(now) > lineBuffer {
			return due, false
		}
		l.free = l.free.Add(time.Duration(size) * time.Second / time.Duration(l.Rate))
	}
	if l.Hold > 0 && l.free.After(l.nextHold) {
		l.free = l.free.Add(l.Hold)
		l.nextHold = l.free.Add(time.Second/2 + rand.N(time.Second))
	}
	return l.free.Add(l.Delay), true
}
