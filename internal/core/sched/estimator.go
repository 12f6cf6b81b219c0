package sched

import "time"

// Estimator turns measured round trips into a timeout, as in RFC 6298. The
// zero value has seen none.
type Estimator struct{ mean, deviation time.Duration }

// Observe takes the time that one answer took. It must be known which request
// the answer was to.
func (e *Estimator) Observe(rtt time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = max(rtt, 1), rtt/2
		return
	}
	e.deviation += ((e.mean - rtt).Abs() - e.deviation) / 4
	e.mean += (rtt - e.mean) / 8
}

// Mean returns the smoothed round trip, or 0 before the first.
func (e *Estimator) Mean() time.Duration { return e.mean }

// Timeout returns how long to wait for an answer: initial until there has been
// one, and never less than floor.
func (e *Estimator) Timeout(floor, initial time.Duration) time.Duration {
	if e.mean == 0 {
		return max(floor, initial)
	}
	return max(floor, e.mean+4*e.deviation)
}
