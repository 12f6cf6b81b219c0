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
func (v *visitor) hearSeed(h *hello, shown seed) bool {
	depth := shown.depth(h.ID)
	v.seedShown = max(v.seedShown, depth)
	return depth > v.seedSpent || v.carryUntil == 0 || v.pipe.established || h.Resume != ticket{}
}

// carryWait is how long a stream waits for a holder that may never have the newer claim.
// One that has it waits as long as ever, since its reader may be cut off.
const carryWait = 30 * time.Second

// mayCarry leaves out what a block's holders say to each other on port 0.
func (t *terms) mayCarry() bool { return t.service.Port != 0 }

// carry has a stream stand still until its halves have met under the newer claim.
func (t *terms) carry(p *pipe, wait time.Duration) {
	p.detachAll()
	p.excuseSilence()
	t.carryUntil = p.heard + wait
	p.wake()
}

// Void cuts the streams to a block whose claim has been replaced. One that has had no answer yet starts again
// with the new claim, and any other goes on only if its holder has that claim. Accepted streams are left
// to Drop, Suspend and Carry: their readers may have heard of the new claim before its holder did.
func (m *Manager) Void(block claim.Address) {
	for _, s := range slices.Clone(m.streams) {
		if s.link.Block == block && s.dialer != nil && s.err == nil {
			s.dialer.void()
		}
	}
}

func (d *dialer) void() {
	switch p := d.pipe; {
	case !p.established && (d.mayCarry() || d.service.Kind == Ping): // a holder's greeting and pass are of the old claim, and would get no reply
		p.detachAll()
		d.opening.overtake()
	case d.mayCarry():
		d.carry(p, carryWait)
	default:
		p.finish(ErrReplaced)
		return
	}
	d.attempt.claimReplaced()
}

// Suspend takes the place of Drop if the router may yet be given the newer claim. No ticket resumes the block's visitors until Carry.
func (m *Manager) Suspend(block claim.Address) {
	m.carryVisitors(block, carryWait, (*visitor).renewTicket)
}

// Carry takes the place of Drop, or follows Suspend, if the router goes on to serve the block under a newer claim.
// If other holders may do so too, their readers are told to wait for them.
func (m *Manager) Carry(to *Holder, shared bool) {
	m.carryVisitors(to.Block, maxSilence, func(v *visitor) {
		v.issueTicket(to)
		if v.unnamed() { // its pass is judged by the newer claim's links
			v.holder = to
		}
	})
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

func (m *Manager) carryVisitors(block claim.Address, wait time.Duration, reticket func(*visitor)) {
	m.unserved = slices.DeleteFunc(m.unserved, func(u unserved) bool { return m.Loop.Now() >= u.until })
	for _, s := range slices.Clone(m.streams) {
		if s.link.Block == block && s.visitor != nil && s.visitor.void(wait) {
			reticket(s.visitor)
		}
	}
}

// void reports whether the visitor waits for its reader under the newer claim, and otherwise ends it.
func (v *visitor) void(wait time.Duration) bool {
	switch m, p := v.m, v.pipe; {
	case (p.established || v.read && v.seedShown < deepestSeed) && v.mayCarry() && !v.waiting():
		v.seedSpent = v.seedShown
		v.carry(p, wait)
		return true
	case !v.read: // its reader can start again, but may hear of the claim before it hears that
		for _, proof := range v.proofs() {
			m.unserved = append(m.unserved, unserved{v.link.Block, v.ticket.Holder, proof, m.Loop.Now() + maxSilence})
		}
		p.stopReading()
		v.leave(recordElsewhere, ErrReset)
	default: // its reader may ask again what is safe to repeat
		v.leave(recordGone, ErrClosed)
	}
	return false
}

// proofUnder is of no use under another claim, since a holder that reads it may be the next to be retired.
func proofUnder(current claim.Hash, ofChannel [8]byte) [8]byte {
	var key [32]byte
	copy(key[:], ofChannel[:])
	proof := claim.Derive(key, "wick resume proof 1", current[:])
	return [8]byte(proof[:])
}

// proofs returns those that a visitor's reader may have.
func (v *visitor) proofs() [][8]byte {
	if !v.pipe.established {
		return v.offered
	}
	return append([][8]byte{v.pipe.proof}, v.offered...)
}

// resumedBy reports whether a hello comes from the visitor's own reader.
func (v *visitor) resumedBy(h *hello, holder *Holder) bool {
	proves := func(proof [8]byte) bool { return h.Resume.Copy == proofUnder(holder.Key.Claim(), proof) }
	return h.Resume == v.ticket || v.carryUntil != 0 && slices.ContainsFunc(v.proofs(), proves)
}

// tendCarry ends a stream whose halves have not met in time, or have no hope of it.
func (t *terms) tendCarry(p *pipe, hopeless bool) {
	if hopeless || p.loop.Now() >= t.carryUntil {
		p.finish(ErrReplaced)
	} else {
		p.wakeBy(t.carryUntil)
	}
}
