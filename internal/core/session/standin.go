package session

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// A reader cannot tell a dead holder from one that is cut off, so it must not
// give up early. But if all that it has sent is safe to repeat, it can ask the
// block's other holder too. If that stand-in's answer starts with the bytes that
// the program already has, it can supply the rest. If not, the stream is
// reset in the end, so that the program can ask again.
const (
	// maxRepeat is the most that is kept of a stream's requests.
	maxRepeat = 64 << 10
	headSize  = 1 << 10
	// Its own holder may just be changing paths, so a stream that cannot move has this long to resume.
	resumeWait = longestWait + quiet
	// While the other answer is alike, it waits until its holder has been silent for longSilence.
	longSilence = 25 * time.Second
)

// Likeness says how two holders' answers compare.
type Likeness byte

// The degrees of likeness.
const (
	Different Likeness = iota
	Alike              // the same so far, but perhaps of two versions, so they are never joined
	Same
)

// summary stands for the start of an answer. Its hash need not resist attack:
// only the block's holders choose the bytes.
type summary struct {
	head []byte
	rest maphash.Hash
}

func (a *summary) add(data []byte) {
	n := min(len(data), headSize-len(a.head))
	a.head = append(a.head, data[:n]...)
	_, _ = a.rest.Write(data[n:]) // cannot fail
}

func (m *Manager) likeness(a, b *summary) Likeness {
	switch {
	case a.rest.Sum64() != b.rest.Sum64():
	case bytes.Equal(a.head, b.head):
		return Same
	case m.Compare != nil:
		return m.Compare(a.head, b.head)
	}
	return Different
}

// repeat is what a reader keeps while its stream could move to another holder.
type repeat struct {
	request []byte
	answer  summary
	began   time.Duration // when the answer's first bytes came
	standIn *standIn
	spent   bool // another holder has had the request, and must not get it again
}

type standIn struct {
	stream   *Stream // nil if the request is spent
	answer   summary
	compared uint64
	began    time.Duration // when its answer did; 0 until then
	differs  bool
	giveUp   time.Duration // when the stream is reset, unless it has moved or resumed
}

// Repeatable says that the bytes which are written next may reach a second
// holder without harm. Early data always may.
func (s *Stream) Repeatable(next []byte) {
	if r := s.dialer.repeat; r != nil && len(next) > 0 && uint64(len(r.request)) == s.written() && len(r.request)+len(next) <= maxRepeat {
		s.dismissStandIn()
		r.request = append(r.request, next...)
	}
}

// noteAnswer takes the bytes that have just arrived.
func (s *Stream) noteAnswer(data []byte) {
	if s.dialer != nil && s.dialer.repeat != nil {
		s.dialer.repeat.began = cmp.Or(s.dialer.repeat.began, s.heard)
		s.dialer.repeat.answer.add(data)
	}
}

func (s *Stream) dismissStandIn() {
	if s.dialer != nil && s.dialer.repeat != nil && s.dialer.repeat.standIn != nil {
		r := s.dialer.repeat
		if other := r.standIn.stream; other != nil {
			r.spent = r.spent || other.established
			other.Abort()
		}
		r.standIn = nil
	}
}

// tendStandIn starts, checks or dismisses the stream's stand-in.
func (s *Stream) tendStandIn() {
	d := s.dialer
	r := d.repeat
	switch {
	case r == nil || len(r.request) == 0 && s.written() == 0:
	case s.written() > uint64(len(r.request)) || s.inEnded || s.closed:
		s.dismissStandIn()
		d.repeat = nil
	case !s.established || d.misled == 0 || d.misled == 1 && s.received >= pageSize: // once may be a mere wrong turn
		s.dismissStandIn()
	case s.attached() && s.m.Loop.Now() < s.heard+freshFor: // its own holder is only slow
		s.dismissStandIn()
	case r.standIn == nil && r.spent:
		r.standIn = &standIn{giveUp: s.m.Loop.Now() + resumeWait}
		s.m.Loop.By(&s.task, r.giveUp())
	case r.standIn == nil:
		// It keeps the ID, so that a holder which is only slow does not take the request again.
		r.standIn = &standIn{stream: s.m.dial(s.id, s.link, s.service, r.request[:s.written()], d.early), giveUp: sched.Never}
		r.standIn.stream.dialer.standsFor, r.standIn.stream.dialer.pick = s, d.other
		r.standIn.answer.rest.SetSeed(r.answer.rest.Seed())
		r.standIn.stream.Notify = func() { s.m.Loop.Wake(&s.task) }
	// A page is cheap to ask for again, so it does not wait for a holder that is known to be away.
	case s.m.Loop.Now() >= r.standIn.giveUp, r.standIn.differs && d.away && (s.received < pageSize || s.active < r.began+quiet):
		s.leave(recordReset, ErrReset)
	default:
		s.compare(r.standIn)
		s.m.Loop.By(&s.task, r.giveUp())
	}
}

// mayMove reports whether another holder's answer is being compared, so that the stream could outlive its own holder.
func (s *Stream) mayMove() bool {
	r := s.dialer.repeat
	return r != nil && r.standIn != nil && r.standIn.stream != nil && r.standIn.stream.established && !r.standIn.stream.closed
}

func (r *repeat) giveUp() time.Duration {
	if r.standIn == nil {
		return sched.Never
	}
	return r.standIn.giveUp
}

func (s *Stream) compare(with *standIn) {
	other := with.stream
	if other == nil {
		return
	}
	if s.outEnded && !other.outEnded {
		other.CloseWrite()
	}
	// An answer must have begun, or a holder that is merely slower could take over.
	// A holder that served an earlier stand-in answers that the stream is gone.
	if other.received == 0 && !errors.Is(other.err, ErrReset) || other.closed {
		return
	}
	if with.began == 0 || other.in.Len() > 0 { // it may take long to catch up
		with.began = cmp.Or(with.began, s.m.Loop.Now())
		with.giveUp = min(s.m.Loop.Now()+resumeWait, max(s.heard+longSilence, s.m.Loop.Now()+quiet))
	}
	for with.compared < s.received && other.in.Len() > 0 {
		buf := s.m.buffer()
		n, _ := other.Read(buf[:min(uint64(cap(buf)), s.received-with.compared)])
		with.answer.add(buf[:n])
		with.compared += uint64(n)
	}
	broken := other.err != nil && !other.inEnded
	if with.compared < s.received && !broken && !other.inEnded {
		return
	}
	r := s.dialer.repeat
	switch likeness := s.m.likeness(&with.answer, &r.answer); {
	case likeness == Same && with.compared == s.received && !broken:
		s.takeOver(other)
		return
	case likeness == Alike:
		with.giveUp = max(with.giveUp, s.heard+longSilence)
	case likeness == Different:
		with.differs, with.giveUp = true, min(with.giveUp, with.began+resumeWait)
		s.m.Loop.Wake(&s.task)
	}
	other.Abort()
}

// takeOver moves s to the holder that other is attached to, and ends other.
func (s *Stream) takeOver(other *Stream) {
	s.detachAll()
	s.hold(-s.out.Len()) // other may have finished, and then frees nothing
	s.out.Reset()
	s.out, other.out = other.out, s.out
	s.ticket, s.heard = other.ticket, other.heard
	s.acked, s.sent, s.peerConsumed, s.endAcked = other.acked, other.sent, other.peerConsumed, other.endAcked
	s.received, s.inEnded, s.ackOwed = other.received, other.inEnded, true
	s.attachments, other.attachments = other.attachments, nil
	for _, a := range s.attachments {
		a.channel.End.Watch(&s.task)
	}
	for other.in.Len() > 0 {
		buf := s.m.buffer()
		data := buf[:other.in.Read(buf[:cap(buf)])]
		s.in.Write(data)
		s.noteAnswer(data)
	}
	s.dialer.tries, s.dialer.pick, s.peerWindow = other.dialer.tries, other.dialer.pick, other.peerWindow
	s.dismissStandIn()
}
