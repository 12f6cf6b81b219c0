package rate

import (
	"math"
	"math/bits"
	"time"
)

// A queue that another tunnel met counts for sightingLasts, since its answers may take longer to come.
const sightingLasts = 4 * lineTrialTime

// sightings holds the queue that each tunnel's latest packet met.
type sightings struct {
	recent uint32 // the tunnels whose sighting may still count
	latest [32]struct{ sent, queue time.Duration }
}

func (s *sightings) add(tunnel uint32, sample Sample) {
	s.recent |= tunnel
	latest := &s.latest[bits.TrailingZeros32(tunnel)]
	latest.sent, latest.queue = sample.Sent, sample.waited
}

// queuedSince returns the tunnels whose latest packet was sent after some time, and met a queue.
func (s *sightings) queuedSince(from time.Duration) (tunnels uint32) {
	for i, latest := range s.latest {
		if latest.sent > from && latest.queue > highQueue {
			tunnels |= 1 << i
		}
	}
	return tunnels
}

// ofOthers returns the least queue that the other tunnels met at about some time, or 0 if none had a packet then.
func (s *sightings) ofOthers(tunnel uint32, sent time.Duration) time.Duration {
	near, newest, newestAt := time.Duration(math.MaxInt64), time.Duration(0), longAgo
	for others := s.recent &^ tunnel; others != 0; others &= others - 1 {
		i := bits.TrailingZeros32(others)
		switch other := s.latest[i]; {
		case sent-other.sent > sightingLasts:
			s.recent &^= 1 << i
		case sent-other.sent < lineTrialTime:
			near = min(near, other.queue)
			fallthrough
		default:
			if other.sent > newestAt {
				newest, newestAt = other.queue, other.sent
			}
		}
	}
	return min(near, newest)
}
