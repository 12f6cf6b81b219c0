package tunnel

import "time"

const (
	// TCP's own first window is far smaller than leastFlight.
	leastFlight = 128 << 10
	// A shorter round trip says more about batching than about the path.
	leastFlightTime = 250 * time.Millisecond
)

// flight bounds what is given to a TCP connection by what that has lately delivered. TCP loses nothing, and its stalls hide a
// rate that is far too high. So its buffers would take in whole downloads, behind which all else would wait.
// See journal/bugs/starved-returns-by-tcp-are-late.md.
type flight struct {
	since        time.Duration
	now, earlier int // bytes acknowledged in this round trip, and in the last
}

func (f *flight) delivered(now time.Duration, bytes int, trip time.Duration) {
	if trip = max(trip, leastFlightTime); now >= f.since+trip {
		*f = flight{since: now, earlier: int(int64(f.now) * int64(trip) / int64(now-f.since))}
	}
	f.now += bytes
}

func (f *flight) limit(now, trip time.Duration) int {
	if now >= f.since+2*max(trip, leastFlightTime) {
		return leastFlight
	}
	return max(2*f.now, 2*f.earlier, leastFlight)
}

// window is how many bytes may be in flight.
func (p *peer) window() int {
	if !p.way.Carrier.Stream() {
		return p.congestion.Window()
	}
	return min(p.congestion.Window(), p.flight.limit(p.endpoint.now, p.rtt.steady))
}
