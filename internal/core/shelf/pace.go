package shelf

import "time"

const (
	// A short order draws a long piece, and any site can send its readers to any shelf.
	// So a shelf sends at most one part in uplinkShare of its router's uplink, and paceBurst's worth at once.
	uplinkShare = 4
	paceBurst   = time.Second
)

// pace sends the pieces whose turn has come. A get that waits holds no copy of its piece.
func (s *Store) pace() {
	for now := s.loop.Now(); now >= s.spentUntil-paceBurst; {
		next := s.gets.next()
		if next == nil {
			return
		}
		bits := 8 * max(next.give(), leastCost)
		next.give = nil
		if s.UplinkKbit != nil {
			s.spentUntil = max(s.spentUntil, now) + time.Duration(uplinkShare*bits)*time.Millisecond/time.Duration(s.UplinkKbit())
		}
	}
	s.loop.At(&s.pacing, s.spentUntil-paceBurst)
}

// next returns the oldest transfer that waits for its turn, of those by the friend with the fewest, or nil.
func (ps *places) next() (first *place) {
	for _, p := range ps.taken {
		if p.give != nil && (first == nil || ps.tally[p.source] < ps.tally[first.source]) {
			first = p
		}
	}
	return first
}
