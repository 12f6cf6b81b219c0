package tunnel

import (
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// steadyMargin is the change in the least round trip that jitter cannot explain.
const steadyMargin = 6 * time.Millisecond

// roundTrips estimates the delay of a path.
type roundTrips struct {
	smoothed, variation time.Duration
	worst               rate.WindowedMin // of the smoothed ones, negated
	recent, long        rate.WindowedMin
	// steady is the least round trip as shown to routing. It is measured before
	// the tunnel carries anything, and then moves only in large steps: traffic
	// yields more samples and so a lower minimum, which must not show in metrics.
	steady  time.Duration
	rise    rise
	samples int
}

func (r *roundTrips) add(now, sample, ackDelay time.Duration) {
	sample = max(sample, time.Microsecond)
	r.recent.Add(now, rate.RecentWindow, sample)
	r.long.Add(now, rate.LongWindow, sample)
	if r.samples < samplesBeforeUp {
		r.steady = r.long.Least()
	} else if sample < r.steady-r.margin() {
		r.steady = sample
	}

	sample = max(sample-ackDelay, r.recent.Least())
	if r.samples == 0 {
		r.smoothed, r.variation = sample, sample/4
	}
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
	r.worst.Add(now, rate.RecentWindow, -r.smoothed)
	r.samples = min(r.samples+1, samplesBeforeUp)
}

func (r *roundTrips) margin() time.Duration { return steadyMargin + r.steady/8 }
