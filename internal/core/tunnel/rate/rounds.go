package rate

import "time"

const (
	// LongPath is the round trip from which a tunnel cannot afford to learn of a mistake or a loss only a round trip later.
	LongPath = 400 * time.Millisecond
	// The limit is firstGain times the most that a round has carried, or laterGain times for shallowMemory after an overflow.
	firstGain, laterGain = 2, 1.125
	// An overflow leaves at least leastKept of the rate, since the round may have been idle in part.
	leastKept = 0.5
	// So many losses in a round may be chance.
	chanceLosses = 16
)

// rounds keeps a long path's rate near what that path has carried for a whole round trip. A trial sees only the first 40 ms
// of each flight, which a policer's bucket lets through at any rate. So trials alone would double the rate for ever, while
// most of each flight is lost. See journal/long-lossy-lines.md.
type rounds struct {
	limit     float64       // 0 on a short path
	waryUntil time.Duration // see laterGain

	// A round ends with the first answer to a packet that was sent in it.
	from  uint64
	began time.Duration
	stale bool // its packets were sent before the last cut
	tally
}

// observe takes an acknowledgement and its packets. A round that loses more than the tolerated share has overflowed.
func (r *rounds) observe(now time.Duration, s Sample, news tally, rate, tolerated float64) {
	if s.LeastTrip < LongPath {
		r.limit = 0
		return
	}
	if r.limit == 0 {
		*r = rounds{limit: defaultRate, waryUntil: longAgo, from: s.Next, began: now}
	}
	r.join(news)
	if s.Number < r.from {
		return
	}
	took, stale := max(now-r.began, s.LeastTrip).Seconds(), false
	switch {
	case r.stale:
	case r.lostMoreThan(tolerated, chanceLosses):
		r.limit = max(min(float64(r.bytes-r.lostBytes)/took, rate), leastKept*rate, slowPath)
		r.waryUntil, stale = now+shallowMemory, true
	case now < r.waryUntil:
		r.limit = max(r.limit, laterGain*float64(r.bytes)/took)
	default:
		r.limit = max(r.limit, firstGain*float64(r.bytes)/took)
	}
	r.from, r.began, r.stale, r.tally = s.Next, now, stale, tally{}
}
