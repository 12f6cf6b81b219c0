package tunnel

import "time"

const (
	recentWindow = 15 * time.Second
	longWindow   = 5 * time.Minute
	// steadyMargin is the change in the least round trip that jitter cannot explain.
	steadyMargin = 6 * time.Millisecond
	// A longer round trip is believed after riseRounds of riseRound each. They
	// span several drains, in which full tunnels let their queues empty.
	riseRound   = 10 * time.Second
	riseRounds  = 2
	riseSamples = 8
)

// windowedMin is the least value of the last one or two windows.
type windowedMin struct {
	current, previous time.Duration
	since             time.Duration
	started           bool
}

func (w *windowedMin) add(now, window, value time.Duration) {
	switch {
	case !w.started:
		*w = windowedMin{value, value, now, true}
	case now-w.since >= window:
		*w = windowedMin{value, w.current, now, true}
	default:
		w.current = min(w.current, value)
	}
}

func (w *windowedMin) least() time.Duration { return min(w.current, w.previous) }

// roundTrips estimates the delay of a path.
type roundTrips struct {
	smoothed, variation time.Duration
	recent, long        windowedMin
	// steady is the least round trip as shown to routing. It is measured before
	// the tunnel carries anything, and then moves only in large steps: traffic
	// yields more samples and so a lower minimum, which must not show in metrics.
	steady  time.Duration
	rise    rise
	samples int
}

// rise sums up an unbroken run of round trips that were all well above the steady one.
type rise struct {
	rounds     int           // that have ended
	since      time.Duration // the start of the present round, which the rest describes
	least, sum time.Duration
	samples    int
}

func (r *roundTrips) add(now, sample, ackDelay time.Duration) {
	sample = max(sample, time.Microsecond)
	r.recent.add(now, recentWindow, sample)
	r.long.add(now, longWindow, sample)
	if r.samples < samplesBeforeUp {
		r.steady = r.long.least()
	} else if sample < r.steady-r.margin() {
		r.steady = sample
	}
	r.followRise(now, sample-ackDelay)

	sample = max(sample-ackDelay, r.recent.least())
	if r.samples == 0 {
		r.smoothed, r.variation = sample, sample/4
	}
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
	r.samples = min(r.samples+1, samplesBeforeUp)
}

func (r *roundTrips) margin() time.Duration { return steadyMargin + r.steady/8 }

// rising reports whether the path may have grown longer, so that samples are wanted.
func (r *roundTrips) rising() bool { return r.rise.samples > 0 }

// followRise tells a longer path from a queue. A queue empties now and then,
// which ends the run, or else it swings by about as much as it adds.
func (r *roundTrips) followRise(now, sample time.Duration) {
	run, limit := &r.rise, r.steady+r.margin()
	switch {
	case sample <= limit:
		*run = rise{}
		return
	case run.samples == 0:
		run.since, run.least = now, sample
	}
	run.least, run.sum, run.samples = min(run.least, sample), run.sum+sample, run.samples+1
	if now-run.since < riseRound || run.samples < riseSamples {
		return
	}
	swing := run.sum/time.Duration(run.samples) - run.least
	if run.rounds+1 >= riseRounds && run.least-2*swing > limit {
		r.steady, r.long, *run = run.least, windowedMin{run.least, run.least, now, true}, rise{}
		return
	}
	*run = rise{rounds: run.rounds + 1, since: now, least: sample, sum: sample, samples: 1}
}
