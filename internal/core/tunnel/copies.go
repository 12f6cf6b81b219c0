package tunnel

import "time"

// Payloads are delivered in order, so a lost one holds up all behind it for a round trip. A long path has so many
// in flight that even a little loss keeps it stalled. While such a path has room to spare, each payload goes twice.
// See journal/long-lossy-lines.md.
const (
	longPath = 400 * time.Millisecond // of round trip
	// Below this share of losses, only a payload that has been lost once goes twice.
	worthCopies = 0.01
)

// spend counts a packet with a payload against half the path's rate.
func (p *peer) spend(now time.Duration, bytes int) {
	p.spentUntil = min(max(p.spentUntil, now)+2*p.congestion.TimeFor(bytes), now+2*p.rtt.steady)
}

// sparesCopy reports whether a payload may go twice. A path that is full, or thrifty, gets no copies.
func (p *peer) sparesCopy(now time.Duration) bool {
	return p.rtt.steady >= longPath && p.spentUntil < now+p.rtt.steady && p.rest() == 0 && !p.congestion.Crowded()
}
