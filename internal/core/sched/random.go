package sched

import (
	"math/rand/v2"
	"time"
)

// Between draws a duration from low up to high.
func Between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)))
}

// Around draws a gap of a Poisson process, so the last event says nothing of the next.
func Around(r *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(r.ExpFloat64() * float64(mean))
}

// Doubled returns first, doubled so many times, and limit at most.
func Doubled(first time.Duration, times int, limit time.Duration) time.Duration {
	return min(first<<min(max(times, 0), 16), limit)
}
