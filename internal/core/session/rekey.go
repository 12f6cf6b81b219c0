package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A router that signs a newer claim for itself, as when it retires another holder, keeps its visitors. Each stream
// stands still until a handshake under the new claim has shown that its holder has that too. The retired holder may
// have read the stream's ID and ticket in a hello. So this once the reader resumes with a proof in place of the ticket's
// random half. That comes from the keys of its last attachment, and has been in no hello.

// carryWait is how long the two halves of a stream have to meet under a newer claim.
const carryWait = 30 * time.Second

// mayCarry leaves out what a block's holders say to each other on port 0, and a stream that an earlier claim still waits for.
func (s *Stream) mayCarry() bool {
	return s.established && s.carryUntil == 0 && s.service.Port != 0 && !s.waiting()
}

func (s *Stream) carry() {
	s.detachAll()
	s.heard, s.carryUntil = s.m.Loop.Now(), s.m.Loop.Now()+carryWait
	s.m.Loop.Wake(&s.task)
}

// Void cuts the streams to a block whose claim has been replaced. One that has had no answer yet starts again
// with the new claim, and any other goes on only if its holder has that claim. Accepted streams are left
// to Drop and Carry: their readers may have heard of the new claim before its holder did.
func (m *Manager) Void(block claim.Address) {
	for _, s := range slices.Clone(m.streams) {
		switch {
		case s.link.Block != block || s.dialer == nil || s.err != nil:
			continue
		case !s.established:
			s.detachAll()
		case s.mayCarry() && s.dialer.repeat != nil && !s.lost():
			s.dismissStandIn()
			s.carry()
			s.ticket.Copy = s.proof
		default:
			s.finish(ErrReplaced)
			continue
		}
		s.dialer.tries = tries{}
		s.dialer.window.reopen()
		s.land()
		m.Loop.Wake(&s.task)
	}
}

// Carry takes the place of Drop if the router goes on to serve the block under a newer claim.
func (m *Manager) Carry(to *Holder) {
	for _, s := range slices.Clone(m.streams) {
		switch {
		case s.link.Block != to.Block || s.dialer != nil:
		case s.mayCarry():
			s.carry()
			s.issueTicket(to)
		default:
			s.leave(recordReset, ErrClosed)
		}
	}
}

// resumedBy reports whether a hello comes from the visitor's own reader.
func (s *Stream) resumedBy(h *hello) bool {
	return h.Resume == s.ticket || s.carryUntil != 0 && h.Resume.Copy == s.proof
}

// tendCarry ends a stream whose halves have not met in time. So young a claim has few holders to try.
func (s *Stream) tendCarry() {
	if s.m.Loop.Now() >= s.carryUntil || s.dialer != nil && s.dialer.misled > mostHolders {
		s.finish(ErrReplaced)
	} else {
		s.m.Loop.By(&s.task, s.carryUntil)
	}
}
