package rate

import (
	"math"
	"time"
)

// Rate is in bytes a second, with all headers.
func (c *Controller) Rate() float64 { return c.rate }

// Uplink is the rate that the member has set, or 0.
func (c *Controller) Uplink() float64 { return c.hint }

// Window is how many bytes may be in flight.
func (c *Controller) Window() int { return c.window }

// Load is the rate of a tunnel that its rate holds back, and otherwise 0. It counts only as far as the path has carried it.
// A newcomer's is unknown, and so infinite, until its search has met a queue.
func (c *Controller) Load(now time.Duration) float64 {
	if !c.Full(now) {
		return 0
	}
	if c.carried == 0 || c.step == 1 {
		return math.Inf(1)
	}
	return min(c.rate, max(c.carried, Min))
}

// Behind reports whether the friend is not keeping up with so many bytes in flight.
func (c *Controller) Behind(inFlight int) bool { return c.unread.within(inFlight+1) <= inFlight }

// Allows reports whether a payload that is waiting may leave.
func (c *Controller) Allows(now time.Duration) bool {
	if c.pacer.Allows(now, c.burst) {
		return true
	}
	c.limited, c.limitedAt = true, now
	return false
}

// ResumeAt is when pacing lets the next payload leave.
func (c *Controller) ResumeAt() time.Duration { return c.pacer.ResumeAt(c.burst) }

// Paused reports whether that is yet to come.
func (c *Controller) Paused() bool { return c.pacer.paused }

// Waits reports whether Allows would refuse.
func (c *Controller) Waits(now time.Duration) bool { return c.pacer.waits(now, c.burst) }

// Backlog is how long a packet that left now would wait behind ours, if the rate is right.
func (c *Controller) Backlog(now time.Duration) time.Duration { return c.pacer.Backlog(now) }

// Send counts a payload that leaves. It reports whether that should meet no queue, so that its delay is worth a ping.
func (c *Controller) Send(now time.Duration, bytes int) (worthAPing bool) {
	c.pacer.Charge(now, bytes, c.rate)
	worthAPing, c.drained = c.drained, false
	return worthAPing
}

// PauseUntil sends nothing before some time.
func (c *Controller) PauseUntil(at time.Duration) { c.pacer.busyUntil = max(c.pacer.busyUntil, at) }

// DrainExcess pauses a backlogged tunnel whose round trip is longer than its own bursts explain.
func (c *Controller) DrainExcess(now, excess time.Duration) {
	if excess > highQueue+MaxBurst {
		c.drain(now, excess)
	}
}

// Scale multiplies the rate.
func (c *Controller) Scale(factor float64, roundTrip time.Duration) {
	c.setRate(factor*c.rate, roundTrip)
}

// ForgetPath takes the packets from next on to travel another way.
func (c *Controller) ForgetPath(next uint64) {
	c.delay, c.ceiling, c.unread.from = oneWayDelay{}, ceiling{rate: c.ceiling.rate}, next
	c.RestartMeasuring(next)
}

// Measured is the rate as far as the path has borne it out, or 0 if it is a mere guess.
func (c *Controller) Measured() float64 {
	if c.carried == 0 {
		return min(c.probed, c.rate)
	}
	return c.rate
}

// Crowded reports whether the tunnel is backing off from a slow line that overflows.
func (c *Controller) Crowded() bool { return c.ceiling.rate != 0 }
