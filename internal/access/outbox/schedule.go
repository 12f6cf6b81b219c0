package outbox

import (
	"math"
	"math/rand/v2"
	"time"
)

// Retries are a Poisson process, whose rate depends only on a delivery's own past. Such a process has no memory, so
// its times are the same whether a router has just started or has run for days. Those at which it is offline are skipped.
const (
	leastGap   = 30 * time.Second
	longestGap = time.Hour
	// ageToGap is the ratio of a delivery's age to the mean gap between its retries.
	ageToGap = 8
	// An inbox that keeps a delivery from succeeding learns at each attempt that its sender is online.
	// So the gap doubles with each attempt that it has seen, beyond this many.
	freeAttempts = 8
	// longestRefusedGap ends that, so that an inbox which was full for a while is still tried.
	longestRefusedGap = 24 * time.Hour
)

// nextChance returns the wait for the next moment at which anything may be retried.
func nextChance(random *rand.Rand) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(leastGap))
}

// due draws whether the entry takes a chance.
func (e Entry) due(now time.Time, random *rand.Rand) bool {
	gap := min(max(now.Sub(e.Queued)/ageToGap, leastGap), longestGap)
	return random.Float64() < float64(leastGap)/min(math.Ldexp(float64(gap), max(0, e.Reached-freeAttempts)), float64(longestRefusedGap))
}
