package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// Hellos that race can bring their early data to the programs of two holders. The reader chooses one, and leaves a stray
// stream at the other. If it turns to that holder later, the program must not be asked again, but its answer is waiting.

// Reopen writes the bytes with which the first stream of its family began, to one that DialAnother has just returned.
func (s *Stream) Reopen(opening []byte) {
	s.dialer.opening.repeat(len(opening))
	s.queue(opening)
}

// adoptStray gives a new stream's hello the stray that it asks for, if there is one. The reader still counts on its stream at the holder beside.
func (m *Manager) adoptStray(h *hello, beside [8]byte, link claim.Link, holder *Holder) *visitor {
	if h.Repeats == 0 || m.repetition(link.Block, h.Service) == AtAnyHolder {
		return nil
	}
	at := slices.IndexFunc(m.pool.visitors, func(v *visitor) bool {
		return v.id.familyKey() == h.ID.familyKey() && v.pipe.err == nil && !v.pipe.established && v.carryUntil == 0 && v.ticket.Holder != beside &&
			v.mayHave(link) && v.service == h.Service && v.pipe.received == uint64(h.Repeats)
	})
	if at < 0 {
		return nil
	}
	v := m.pool.visitors[at]
	v.pipe.detachAll()
	delete(m.accepted, v.id)
	m.served.add(v.id, m.Loop.Now())
	m.replays.spend(v.id, v.stamp, m.Clock.Unix())
	m.accepted[h.ID] = v
	v.rename(h.ID, holder)
	return v
}

// rename makes a stray the holder's half of its takeover.
func (v *visitor) rename(id streamID, holder *Holder) {
	v.id, v.offered, v.reopens = id, nil, true
	v.issueTicket(holder)
}

func (m *Manager) repetition(block claim.Address, service Service) Repetition {
	if m.Repetition == nil {
		return AtOtherHolders
	}
	return m.Repetition(block, service)
}
