package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Hellos that race can bring their early data to the programs of two holders. The reader chooses one, and leaves a stray
// stream at the other. If it turns to that holder later, the program must not be asked again, but its answer is waiting.

// Reopen writes the bytes with which the first stream of its family began, to one that DialAnother has just returned.
func (s *Stream) Reopen(opening []byte) {
	s.dialer.search.repeats = uint16(min(len(opening), MaxEarly))
	s.out.Write(opening)
	s.hold(len(opening))
}

// askForStray is for the hellos of a stream from DialAnother, until one has been answered.
func (s *Stream) askForStray(h *hello) {
	if search := s.dialer.search; search != nil && search.repeats > 0 {
		h.Repeats, h.Resume = search.repeats, ticket{Holder: search.beside}
		s.sent = max(s.sent, uint64(search.repeats))
	}
}

// adoptStray gives a new stream's hello the stray that it asks for, if there is one. The reader still counts on its stream at the holder beside.
func (m *Manager) adoptStray(h *hello, beside [8]byte, link claim.Link, holder *Holder) *Stream {
	if h.Repeats == 0 || m.repetition(link.Block, h.Service) == AtAnyHolder {
		return nil
	}
	at := slices.IndexFunc(m.pool.visitors, func(s *Stream) bool {
		return s.id.familyKey() == h.ID.familyKey() && s.err == nil && !s.established && s.carryUntil == 0 && s.ticket.Holder != beside &&
			s.link == link && s.service == h.Service && s.received == uint64(h.Repeats)
	})
	if at < 0 {
		return nil
	}
	s := m.pool.visitors[at]
	s.detachAll()
	delete(m.accepted, s.id)
	m.served.add(s.id, m.Loop.Now())
	m.replays.spend(s.id, s.visitor.stamp, m.Clock.Unix())
	s.id, m.accepted[h.ID], s.visitor.offered, s.visitor.reopens = h.ID, s, nil, true
	s.issueTicket(holder)
	return s
}

func (m *Manager) repetition(block claim.Address, service Service) Repetition {
	if m.Repetition == nil {
		return AtOtherHolders
	}
	return m.Repetition(block, service)
}
