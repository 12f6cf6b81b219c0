package rate

import "time"

// A burstLimit shortens bursts once they have overflowed a buffer that is too shallow to show as delay. The zero value limits nothing.
type burstLimit struct {
	limit      time.Duration
	overflowAt time.Duration
}

// of returns a burst, or less.
func (b *burstLimit) of(burst time.Duration) time.Duration {
	if b.limit == 0 {
		return burst
	}
	return min(burst, b.limit)
}

// overflow halves the limit, of which usual is the most.
func (b *burstLimit) overflow(now, usual time.Duration) {
	b.limit, b.overflowAt = max(b.of(usual)/2, minBurst), now
}

// fade ends the limit if nothing has overflowed for shallowMemory.
func (b *burstLimit) fade(now time.Duration) {
	if now-b.overflowAt > shallowMemory {
		b.limit = 0
	}
}
