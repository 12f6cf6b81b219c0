package tunnel

import "time"

// Payloads are delivered in order, so a lost one holds up all behind it for a round trip. A long path has so many
// in flight that even a little loss keeps it stalled. While such a path has room to spare, each payload goes twice.
// See journal/long-lossy-lines.md.
const (
	longPath = 400 * time.Millisecond // of round trip
	// Below this share of losses, only a payload that has been lost once goes twice.
	worthCopies = 0.01
	// A lost payload gets up to mostCopies copies, until fewer than rarelyLost of a flight's repairs are likely to fail.
	mostCopies, rarelyLost = 2, 0.25
)

// spend counts a packet with a payload against half the path's rate.
func (p *peer) spend(now time.Duration, bytes int) {
	p.spentUntil = min(max(p.spentUntil, now)+2*p.congestion.TimeFor(bytes), now+2*p.rtt.steady)
}

// sparesCopy reports whether a payload may go twice. A path that is full, or thrifty, gets no copies.
func (p *peer) sparesCopy(now time.Duration) bool {
	return p.mayCopy() && p.spentUntil < now+p.rtt.steady
}

func (p *peer) mayCopy() bool {
	return p.rtt.steady >= longPath && p.rest() == 0 && !p.congestion.Crowded()
}

// repairCopies returns how many copies go with a payload that is sent again. A full path gets some too, since
// one failed repair among thousands in flight holds all of them up for another round trip.
func (p *peer) repairCopies(now time.Duration) (copies int) {
	if !p.mayCopy() {
		return 0
	}
	loss := p.lossOut.share
	for failing := float64(p.outgoing.len()) * loss * loss; failing > rarelyLost && copies < mostCopies; failing *= loss {
		copies++
	}
	if p.sparesCopy(now) {
		return max(copies, 1)
	}
	return copies
}
