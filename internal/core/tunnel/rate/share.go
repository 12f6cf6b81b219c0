package rate

import "time"

const (
	// Each sight of a queue has evidenceWeight. Three shared ones in a row reach leastBelief, and five do from disbelief.
	// With less, a friend on a slow line was sent up to 1.3 times its rate.
	evidenceWeight, leastBelief, disbelief = 0.25, 0.5, -1
	// A tunnel takes half its rate again, or leastTaken of the uplink if that is more, and ends with at most mostHeld of it.
	// The other gives up at most half, and keeps leastLeft.
	leastTaken, mostHeld, leastLeft = 1.0 / 16, 0.7, 1.0 / 12
)

// sharing is the evidence that a tunnel's queue is the one that the router's other tunnels meet.
type sharing struct {
	queue  time.Duration // that the last sample met, whoever's it was
	belief float64       // from disbelief to 1
}

// with weighs the queue that another tunnel meets just now, and reports whether the two share their bottleneck.
func (s *sharing) with(others time.Duration) bool {
	switch long := max(s.queue, others); {
	case s.queue > max(others+highQueue, 2*others):
		s.belief = disbelief
	case long >= highQueue:
		s.belief *= 1 - evidenceWeight
		if min(s.queue, others) > long/2 {
			s.belief += evidenceWeight
		}
	}
	return s.belief >= leastBelief && s.queue <= others+highQueue
}

// TakeFrom moves some rate from another tunnel of the router to this one, if the two share their bottleneck. Their sum
// stays the same, so the line is no fuller. It is called at most once in a round trip, and does nothing without an uplink.
func (c *Controller) TakeFrom(other *Controller, uplinkKbit int, roundTrip, othersTrip time.Duration) {
	uplink := float64(uplinkKbit) * 1000 / 8
	wanted := min(max(c.rate/2, leastTaken*uplink), mostHeld*uplink-c.rate, other.rate/2, other.rate-leastLeft*uplink)
	if before := c.rate; c.sharing.with(other.sharing.queue) && wanted > 0 {
		c.setRate(before+wanted, roundTrip)
		other.setRate(other.rate-(c.rate-before), othersTrip)
		other.step, other.cutTo, other.dipAt = firstStep, other.rate, longAgo // or it would take that back at once
	}
}
