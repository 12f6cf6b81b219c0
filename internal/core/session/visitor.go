package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// What a visitor is taken to cost, in bytes.
const (
	stateCost    = 2 << 10   // a stream, and each of its attachments
	programCost  = 32 << 10  // goroutines and a socket; as much again behind a full queue
	datagramCost = 128 << 10 // buffers for the largest datagram, both ways

	// pageSize is the part of an answer that links send first.
	pageSize = 80 << 10

	// slowestRate is the least that counts as progress, in bytes a second.
	slowestRate = 4 << 10
	// A visitor earns this many bytes of buffer for each one that it takes.
	earnedGain = 4
)

// visitState says how far the holder has come with a visitor.
type visitState byte

const (
	waiting visitState = iota // for its reader to show that it is live, and for room
	served                    // the holder's program has it
	evicted                   // all that is left is its flows, with a reset on the way
)

// group is visitors that have one share of the pool between them.
type group struct {
	block, herald, entry claim.Address
	pass                 claim.Pass
}

// origin is all that a holder knows of where a reader comes from. One reader's hellos
// come by every herald, so its source tells it from others best. But a source is
// the reader's own word, so it can only narrow what the entrance allows.
type origin struct {
	entrance group // the block and the herald
	source   group // the block, the link's pass and the entry
}

func originOf(h *opened, block, herald claim.Address) origin {
	from := origin{group{block: block, herald: herald}, group{block: block, entry: h.Note.entry(), pass: h.Pass}}
	if from.source.entry == (claim.Address{}) {
		return from.byEntrance()
	}
	return from
}

// byEntrance leaves out what the reader has said.
func (o origin) byEntrance() origin { return origin{o.entrance, o.entrance} }

// visitor is the holder's half of a stream.
type visitor struct {
	seedShown, seedSpent int // the depth of the deepest seed in any hello, and in one under an earlier claim

	state   visitState
	from    origin
	holder  *Holder
	askedAt time.Duration // for its latest answer; for the first, by its reader's word
	since   time.Duration // when it entered its state
	paidTo  time.Duration // how long its progress would have taken at slowestRate
	earned  int           // buffer, since it last stalled

	pacer      *pacer        // at which its answer waits
	queuedAt   time.Duration // in the accept queue, or once it has begun, there
	resumesBy  time.Duration // its answer has lost its leg, and stays in the backlog until then
	trickledAt time.Duration
	rank       rank // as of the last sorting
	reserved   bool // room in the backlog is kept for it, since its program has only just been given the request
	overtakes  bool // it was admitted past an overshoot, and has not asked again
	askedAgain bool // its latest request came by the open connection, and so was never admitted
	overtook   bool // before it asked again
	cameLate   bool
	outwaited  bool // its reader has sat out an outage
	due        bool // as of the last review; see markDue
	begun      bool // some of its answers' bytes have left

	shelving *shelving // nil until it has an answer that may go by shelves

	offered [][8]byte // the proofs of the latest replies, which its reader has not been heard on yet

	read       bool   // the program has had some of it
	reopens    bool   // it begins as its family's first stream did
	stamp      int64  // the highest of any hello
	earlyStamp int64  // of the hello whose early data was taken
	cramped    bool   // the program has more to write than was taken
	asked      uint64 // offset at which an ack was last asked for
}

func (v *visitor) become(state visitState, now time.Duration) {
	v.state, v.since, v.paidTo = state, now, now
}

// asksAgain notes a further request. Only a visitor's first answer overtakes.
func (v *visitor) asksAgain(now time.Duration) {
	v.askedAt, v.askedAgain = now, true
	v.overtook, v.overtakes = v.overtook || v.overtakes, false
}

// OutOfTouch reports whether a visitor's reader may have sent bytes that an outage holds up: it has missed a ping, or only just resumed.
func (s *Stream) OutOfTouch() bool {
	const pingDue = longestWait + freshFor
	now, n := s.m.Loop.Now(), len(s.attachments)
	return s.err == nil && (n == 0 || now >= s.heard+pingDue || now < s.attachments[n-1].began+pingDue)
}

// KeepsUp reports whether the reader's program takes what reaches its router. Only the way there is then slow.
func (s *Stream) KeepsUp() bool { return s.err == nil && s.acked <= s.peerConsumed+leastWindow/2 }

func (s *Stream) waiting() bool { return s.visitor != nil && s.visitor.state == waiting }

// queued reports whether a visitor waits for room alone. It is no replay: its
// hello was fresh, or its reader has used the keys of this handshake.
func (s *Stream) queued() bool {
	return s.waiting() && s.err == nil && len(s.attachments) > 0 && (s.established || s.visitor.earlyStamp != 0)
}

// gone is later than finished: a reader can finish a stream at will, and leave its program stuck.
func (s *Stream) gone() bool { return s.err != nil && s.closed && len(s.attachments) == 0 }

func (s *Stream) idle() bool {
	return !s.waiting() && !s.closed && s.err == nil && !s.visitor.cramped && s.in.Len()+s.out.Len() <= leastBuffer
}

// load returns what a visitor takes of the pool.
func (s *Stream) load() load {
	if s.waiting() {
		return load{places: 1}
	}
	l, v := load{memory: s.memory()}, s.visitor
	switch {
	case s.err != nil:
	case v.pacer != nil, !s.attached() && s.m.Loop.Now() < v.resumesBy:
		l[backlog] = l[memory]
	case v.reserved:
		l[backlog] = pageSize
	}
	return l
}

// memory estimates the bytes that a visitor takes, here and in the daemon.
func (s *Stream) memory() int {
	cost := stateCost + s.in.Len() + s.out.own()
	for _, a := range s.attachments {
		cost += stateCost + a.channel.End.Unsent()
	}
	if !s.closed {
		cost += programCost
		if s.visitor.cramped || s.in.Len() > 0 {
			cost += programCost
		}
		if s.visitor.cramped {
			cost += max(0, 2*programCost-s.out.Len()) // held up by a window, it has its bytes in the program
		}
		if s.service.Kind == UDP {
			cost += datagramCost
		}
	}
	return cost
}

// wantsAck reports whether the holder is held up by fewer bytes than a reader
// acknowledges unasked.
func (s *Stream) wantsAck() bool {
	return s.visitor.cramped && s.room() <= 0
}

// lag is how far a visitor is behind slowestRate.
func (s *Stream) lag() time.Duration { return s.m.Loop.Now() - s.visitor.paidTo }

func (s *Stream) stalled() bool { return s.lag() >= freshFor }

// moved credits a visitor with bytes that its reader or its program has taken.
// They are counted, so that a trickle does not pass for progress.
func (s *Stream) moved(n int) {
	if v, now := s.visitor, s.m.Loop.Now(); v != nil && n > 0 {
		v.paidTo = min(now, max(v.paidTo, now-longestWait)+time.Duration(n)*time.Second/slowestRate)
	}
}

// evict takes one step towards being rid of a visitor. One that was served keeps
// its flows for now, so that the reset waits behind the bytes on their way: if the
// line is why it stalled, its reader would otherwise start again ahead of others.
func (s *Stream) evict() {
	switch s.visitor.state {
	case waiting:
		s.leave(recordElsewhere, ErrReset)
	case served:
		s.visitor.become(evicted, s.m.Loop.Now())
		s.stopReading()
		flows := s.attachments
		s.attachments = nil
		s.finish(ErrReset)
		for _, a := range flows {
			a.channel.Send(append(s.m.buffer(), recordReset))
		}
		s.attachments = flows
		s.m.Loop.Wake(&s.task)
	case evicted:
		s.detachAll()
	}
}

// part closes an evicted visitor's flows once the reset has had its time.
func (s *Stream) part() {
	until := s.visitor.since + confirmWait
	s.detach(func(a *attachment) bool {
		return a.channel.End.Closed() || a.channel.End.Buffered() > leastBuffer || s.m.Loop.Now() >= until
	})
	s.m.pool.reviewSoon()
	if len(s.attachments) > 0 {
		s.m.Loop.At(&s.task, until)
	} else {
		s.m.Loop.At(&s.task, sched.Never)
	}
}

// Evicted reports whether the holder has broken off this stream for want of
// memory. Its program must then let go of all that it keeps for it.
func (s *Stream) Evicted() bool { return s.visitor != nil && s.visitor.state == evicted }
