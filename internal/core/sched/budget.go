package sched

import "time"

// Budget limits how often something may happen. The zero value is full.
type Budget struct{ spentUntil time.Duration }

// Take reports whether one more event fits, at one per gap on average and at
// most burst at once.
func (b *Budget) Take(now, gap time.Duration, burst int) bool {
	next := max(b.spentUntil, now) + gap
	if next > now+time.Duration(burst)*gap {
		return false
	}
	b.spentUntil = next
	return true
}

// Refund gives back what the passing of so much time would.
func (b *Budget) Refund(worth time.Duration) { b.spentUntil = max(0, b.spentUntil-worth) }
