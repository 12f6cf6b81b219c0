package session

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A router that signs a newer claim for itself, as when it retires another holder, keeps its visitors, and so do the
// followers that it gives that claim. Each stream stands still until a handshake under the new claim has shown that its
// holder has that too. The retired holder may have read the stream's ID and ticket in a hello. So this once the reader
// resumes with a proof in place of the ticket's random half. That comes from the keys of its last attachment.
// A reader that has had no answer yet, although a program has its request, shows the seed of the stream's ID instead.

// A seed gives the start of a family's IDs, and is in no hello under the claim that the stream was dialled by.
// The holder that is retired next may read it. So each seed is the hash of a deeper one, which the reader shows under the next claim.
type seed [8]byte

// deepestSeed is how many claims may overtake one request.
const deepestSeed = 16

func (s seed) shallower(by int) seed {
	for range by {
		sum := sha256.Sum256(append([]byte("wick stream seed 1\x00"), s[:]...))
		s = seed(sum[:])
	}
	return s
}

// depth returns 1 for the seed that gives an ID, more for deeper ones, and 0 for any other.
func (s seed) depth(id streamID) int {
	for depth := 1; depth <= deepestSeed && s != (seed{}); depth++ {
		if bytes.HasPrefix(id[:], s.start(id)) {
			return depth
		}
		s = s.shallower(1)
	}
	return 0
}

func (s seed) start(id streamID) []byte {
	var key [32]byte
	copy(key[:], s[:])
	start := claim.Derive(key, "wick stream id 1", id.family()[len(s):])
	return start[:len(s)]
}

// noHolder stands for a holder's mark beside a seed, unless the hello Repeats.
var noHolder = [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// takeSeed returns the seed that a hello has in the place of a ticket's random half, or zeros.
func (h *hello) takeSeed() (shown seed) {
	if h.Resume.Holder == noHolder {
		shown, h.Resume = h.Resume.Copy, ticket{}
	} else if h.Repeats > 0 {
		shown, h.Resume.Copy = h.Resume.Copy, [8]byte{}
	}
	return shown
}

// hearSeed reports false for a hello that asks for a visitor under a newer claim with neither a ticket nor a fresh seed.
func (s *Stream) hearSeed(h *hello, shown seed) bool {
	v, depth := s.visitor, shown.depth(h.ID)
	v.seedShown = max(v.seedShown, depth)
	return depth > v.seedSpent || s.carryUntil == 0 || s.established || h.Resume != ticket{}
}

// carryWait is how long a stream waits for a holder that may never have the newer claim.
// One that has it waits as long as ever, since its reader may be cut off.
const carryWait = 30 * time.Second

// mayCarry leaves out what a block's holders say to each other on port 0.
func (s *Stream) mayCarry() bool {
	return (s.established || s.visitor != nil && s.visitor.read && s.visitor.seedShown < deepestSeed) && s.service.Port != 0 && !s.waiting()
}

func (s *Stream) carry(wait time.Duration) {
	s.detachAll()
	s.heard, s.carryUntil = s.m.Loop.Now(), s.m.Loop.Now()+wait
	s.m.Loop.Wake(&s.task)
}

// Void cuts the streams to a block whose claim has been replaced. One that has had no answer yet starts again
// with the new claim, and any other goes on only if its holder has that claim. Accepted streams are left
// to Drop, Suspend and Carry: their readers may have heard of the new claim before its holder did.
func (m *Manager) Void(block claim.Address) {
	for _, s := range slices.Clone(m.streams) {
		switch {
		case s.link.Block != block || s.dialer == nil || s.err != nil:
			continue
		case !s.established:
			s.detachAll()
			s.dialer.overtaken = min(s.dialer.overtaken+1, deepestSeed)
		case s.mayCarry():
			s.carry(carryWait)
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

// Suspend takes the place of Drop if the router may yet be given the newer claim. No ticket resumes the block's visitors until Carry.
func (m *Manager) Suspend(block claim.Address) {
	m.carryVisitors(block, carryWait, func(s *Stream) { _, _ = m.Source.Read(s.ticket.Copy[:]) })
}

// Carry takes the place of Drop, or follows Suspend, if the router goes on to serve the block under a newer claim.
// If other holders may do so too, their readers are told to wait for them.
func (m *Manager) Carry(to *Holder, shared bool) {
	m.carryVisitors(to.Block, maxSilence, func(s *Stream) { s.issueTicket(to) })
	if shared {
		to.followedUntil = m.Loop.Now() + carryWait
	}
	for _, u := range m.unserved {
		if u.block == to.Block {
			m.sentAway.add(ticket{u.mark, proofUnder(to.Key.Claim(), u.proof)}.key(), m.Loop.Now())
		}
	}
}

// unserved is a visitor that was sent away at a newer claim. Its reader may ask under that claim, or a later one.
type unserved struct {
	block       claim.Address
	mark, proof [8]byte
	until       time.Duration
}

func (m *Manager) carryVisitors(block claim.Address, wait time.Duration, reticket func(*Stream)) {
	m.unserved = slices.DeleteFunc(m.unserved, func(u unserved) bool { return m.Loop.Now() >= u.until })
	for _, s := range slices.Clone(m.streams) {
		switch {
		case s.link.Block != block || s.dialer != nil:
		case s.mayCarry():
			s.visitor.seedSpent = s.visitor.seedShown
			s.carry(wait)
			reticket(s)
		case !s.visitor.read: // its reader can start again, but may hear of the claim before it hears that
			for _, proof := range s.proofs() {
				m.unserved = append(m.unserved, unserved{block, s.ticket.Holder, proof, m.Loop.Now() + maxSilence})
			}
			s.stopReading()
			s.leave(recordElsewhere, ErrReset)
		default: // its reader may ask again what is safe to repeat
			s.leave(recordGone, ErrClosed)
		}
	}
}

// proofUnder is of no use under another claim, since a holder that reads it may be the next to be retired.
func proofUnder(current claim.Hash, ofChannel [8]byte) [8]byte {
	var key [32]byte
	copy(key[:], ofChannel[:])
	proof := claim.Derive(key, "wick resume proof 1", current[:])
	return [8]byte(proof[:])
}

// proofs returns those that a visitor's reader may have.
func (s *Stream) proofs() [][8]byte {
	if !s.established {
		return s.visitor.offered
	}
	return append([][8]byte{s.proof}, s.visitor.offered...)
}

// resumedBy reports whether a hello comes from the visitor's own reader.
func (s *Stream) resumedBy(h *hello, holder *Holder) bool {
	proves := func(proof [8]byte) bool { return h.Resume.Copy == proofUnder(holder.Key.Claim(), proof) }
	return h.Resume == s.ticket || s.carryUntil != 0 && slices.ContainsFunc(s.proofs(), proves)
}

// tendCarry ends a stream whose halves have not met in time. So young a claim has few holders to try, unless one has said that others follow.
func (s *Stream) tendCarry() {
	d := s.dialer
	if s.m.Loop.Now() >= s.carryUntil || d != nil && d.misled > mostHolders && !d.othersFollow {
		s.finish(ErrReplaced)
		return
	}
	s.m.Loop.By(&s.task, s.carryUntil)
}
