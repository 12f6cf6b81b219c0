package rate

import (
	"math"
	"time"
)

const (
	// So many cuts bring any rate down to the line's.
	settlingCuts = 3
	// If further cuts take away this share of all that the router sends, and the
	// delay is still there, it is not our queue. A tunnel that shares the line
	// with no other needs less evidence.
	futileShare      = 0.5
	futileShareAlone = 0.15
	// On a line that often holds packets, a few queues in a row may each have come of a new holdup.
	futileDrains = 8
	// MaxTolerated is the most delay that is taken for somebody else's.
	MaxTolerated = 200 * time.Millisecond
	tolerateFor  = time.Minute
)

// tolerance learns delay that slowing down does not remove: jitter, or somebody
// else's queue. Without it such delay takes the rate down to nothing.
type tolerance struct {
	delay   time.Duration
	learned time.Duration

	drains                int     // since a trial last met no queue
	cuts                  int     // for delay alone, less the raises since
	alone                 bool    // no other tunnel was full at any of them
	settled, settledTotal float64 // this tunnel's rate, and the router's, after settlingCuts
}

// discount returns the part of a queue that counts. The path's least delay has
// just risen by baseRise, which must not be allowed for twice.
func (t *tolerance) discount(now, queue, baseRise time.Duration) time.Duration {
	t.delay = max(t.delay-max(baseRise, 0), 0)
	if now-t.learned > tolerateFor {
		t.delay = 0
	}
	return queue - t.delay
}

// drained counts a pause by the only full tunnel, for a queue that was not growing.
// If futileDrains of them have not emptied it, it is not ours.
func (t *tolerance) drained(now, queue time.Duration) {
	t.drains++
	if t.drains > futileDrains {
		t.learn(now, queue)
	}
}

// allow tolerates at least some delay from now on.
func (t *tolerance) allow(now, delay time.Duration) {
	if delay >= t.delay {
		t.delay, t.learned = delay, now
	}
}

func (t *tolerance) learn(now, queue time.Duration) {
	t.cuts, t.drains, t.delay, t.learned = 0, 0, min(t.delay+queue, MaxTolerated), now
}

// review counts a cut from old to rate, and returns the rate to use instead. Tunnels
// that share a line take from each other, so it judges by their total.
func (t *tolerance) review(now time.Duration, old, rate, total float64, queue time.Duration) float64 {
	futile := futileShare
	t.alone = total == old && (t.alone || t.cuts == 0)
	if t.alone {
		futile = futileShareAlone
	}
	switch t.cuts++; {
	case math.IsInf(total, 1): // a newcomer takes what we give up
		t.cuts = 0
	case t.cuts <= settlingCuts:
		t.settled, t.settledTotal = rate, total
	case total < (1-futile)*t.settledTotal:
		t.learn(now, queue)
		return t.settled
	}
	return rate
}
