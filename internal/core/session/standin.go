package session

import (
	"cmp"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// A reader cannot tell a dead holder from one that is cut off, so it must not
// give up early. But if its latest request is safe to repeat, it can ask the
// block's other holder too. If that stand-in's answer starts with the bytes that
// the program already has, it can supply the rest. If it is another answer, the
// stream is reset in the end, so that the program can ask again, but never while
// its own holder may only be slow. A stand-in that shows neither leaves the stream
// to wait for its own holder, like any other.
const (
	// Its own holder may just be changing paths, so a stream that cannot move has this long to resume.
	resumeWait = longestWait + quiet
	// While the other answer is alike, it waits until its holder has been silent for longSilence.
	longSilence = 25 * time.Second
	// A stream that its holder has lost looks for another for so many timeouts. There may be none.
	searchTimeouts = 3
	// After longSilence, that one must have sent so many bytes for each further second, until it has caught up.
	leastPace = 1 << 10
)

type standIn struct {
	stream *Stream // nil if the request is spent, or once this has nothing more to show
	answer summary
	sought time.Duration // since when a lost stream has depended on it
	began  time.Duration // when its answer did; 0 until then
	gained time.Duration // when it last came closer to catching up
}

func (s *Stream) dismissStandIn() {
	if s.dialer != nil && s.dialer.repeat != nil && s.dialer.repeat.standIn != nil {
		s.dialer.repeat.endStandIn()
		s.dialer.repeat.standIn = nil
	}
}

func (r *repeat) endStandIn() {
	if other := r.standIn.stream; other != nil {
		r.spent, r.standIn.stream = r.spent || other.established, nil
		other.Abort()
	}
}

// hasStandIn reports whether another holder is being asked.
func (s *Stream) hasStandIn() bool {
	r := s.dialer.repeat
	return r != nil && r.standIn != nil && r.standIn.stream != nil
}

// lose takes a holder's word that it will not go on with the stream, which then fails with err unless another does.
func (s *Stream) lose(err error) {
	if r := s.dialer.repeat; !s.established || !s.mayRepeat() || r.whole && !s.hasStandIn() {
		s.leave(recordReset, err)
		return
	}
	s.detachAll()
	s.dequeue()
	s.land()
	s.dialer.repeat.lost = err
}

func (s *Stream) lost() bool { return s.dialer.repeat != nil && s.dialer.repeat.lost != nil }

// missesHolder reports whether other holders answer the stream's hellos, and its own is silent.
func (s *Stream) missesHolder() bool {
	d := s.dialer
	switch {
	case !s.established || d.misled == 0 || d.misled == 1 && d.repeat.answer.size >= pageSize: // once may be a mere wrong turn
		return false
	case s.attached() && s.m.Loop.Now() < s.heard+freshFor: // its own holder is only slow
		return false
	}
	return true
}

// tendStandIn starts, checks or dismisses the stream's stand-in.
func (s *Stream) tendStandIn() {
	r := s.dialer.repeat
	giveUp := sched.Never
	switch {
	case r == nil:
		return
	case s.service.Kind == UDP && s.missesHolder():
		giveUp = s.seekTaker()
	case s.mayRepeat() && (s.lost() || s.missesHolder()) && (!r.whole || s.hasStandIn()): // an idle stream has nothing to ask for
		if r.standIn == nil {
			s.startStandIn()
		}
		s.compare(r.standIn)
		giveUp = s.lastChance()
	case s.lost():
		giveUp = 0
	default:
		s.dismissStandIn()
	}
	if s.m.Loop.Now() >= giveUp {
		s.leave(recordReset, cmp.Or(r.lost, ErrReset))
		return
	}
	s.m.Loop.By(&s.task, giveUp)
}

func (s *Stream) startStandIn() {
	r := s.dialer.repeat
	r.standIn = &standIn{}
	if r.spent {
		r.standIn.began = s.m.Loop.Now()
		return
	}
	early := r.early
	if s.lost() {
		early = 0 // its own holder may have restarted, and would act on it
	}
	s.dialStandIn(r.request, early)
}

func (s *Stream) dialStandIn(request []byte, early int) {
	r := s.dialer.repeat
	// The ID is of the stream's family, so that a holder which is only slow is known by its ticket, and does not get the request again.
	other := s.m.dial(r.id, s.link, s.service, request, early)
	other.dialer.standsFor, other.dialer.pick, other.wantsReceipt = s, s.dialer.other, s.wantsReceipt
	other.Notify = func() { s.m.Loop.Wake(&s.task) }
	r.standIn.stream, r.asked = other, true
	r.standIn.answer.rest.SetSeed(r.answer.rest.Seed())
}

// seekTaker is for datagrams, which may be lost. Their stand-in carries none: it only shows that another holder would
// take the next one. It returns when the stream is reset, so that its program opens a new one.
func (s *Stream) seekTaker() time.Duration {
	r, now := s.dialer.repeat, s.m.Loop.Now()
	if !s.hasStandIn() || r.standIn.stream.err != nil && now >= r.standIn.stream.dialer.dialled+longestWait {
		r.standIn = &standIn{}
		s.dialStandIn(nil, 0)
	}
	with := r.standIn
	if !with.stream.attached() {
		with.began = 0
		return sched.Never
	}
	with.began = cmp.Or(with.began, now)
	return s.patience(Alike)
}

// patience returns until when a stream waits for its own holder, if the other's answer is so.
func (s *Stream) patience(likeness Likeness) time.Duration {
	began := s.dialer.repeat.standIn.began
	until := began + resumeWait
	switch {
	case likeness == Same, s.attached(): // a flow to a holder that is out of reach is closed, so this one is only slow
		return sched.Never
	case began >= s.heard+longSilence: // no holder was in reach, and they do not all return at once
		until = began + longSilence
	case likeness == Alike:
		until = max(until, s.heard+longSilence)
	}
	// A hello that is passed on to another holder returns at once. One that later ones have overtaken may be on a slow way to its own.
	for _, a := range s.attachments {
		if a.attempt < s.dialer.passed && !a.channel.Notified {
			until = max(until, a.began+longSilence)
		}
	}
	return until
}

// lastChance returns when a stream that misses its holder is reset.
func (s *Stream) lastChance() time.Duration {
	r := s.dialer.repeat
	with := r.standIn
	switch {
	case with == nil: // it has moved
		return sched.Never
	case s.lost() && (with.stream == nil || r.likeness != Same):
		return 0
	case s.lost() && !with.stream.established:
		with.sought = cmp.Or(with.sought, s.m.Loop.Now())
		return with.sought + searchTimeouts*s.m.timeout()
	case s.lost() && with.began != 0: // a live feed begins as it did before, and then never catches up
		return with.began + longSilence + time.Duration(with.answer.size/leastPace)*time.Second
	case s.carryUntil != 0 && !s.lost(): // its holder may yet be given the newer claim; see tendCarry
		return sched.Never
	}
	return s.patience(r.likeness)
}

// lastSign returns when the stream last had a reason to hope. A long answer may take a stand-in long to catch up with.
func (s *Stream) lastSign() time.Duration {
	if s.dialer != nil && s.hasStandIn() {
		return max(s.heard, s.dialer.repeat.standIn.gained)
	}
	return s.heard
}

func (s *Stream) compare(with *standIn) {
	r, other := s.dialer.repeat, with.stream
	if other == nil {
		return
	}
	if s.outEnded && !other.outEnded {
		other.CloseWrite()
	}
	broken := other.err != nil && !other.inEnded
	// An answer must have begun, or a holder that is merely slower could take over.
	if other.received == 0 {
		// The hellos of the stream's first request may have raced, and spent its ID at the other holder.
		if broken && other.sent == 0 && r.from > 0 && !r.renamed && s.carryUntil == 0 {
			r.id, r.renamed = r.id.next(), true
			s.dialStandIn(r.request, 0)
		} else if broken {
			r.endStandIn()
		}
		return
	}
	before := with.answer.size
	for aligned := s.align(with); aligned && with.answer.size < r.answer.size && other.in.Len() > 0; {
		buf := s.m.buffer()
		n, _ := other.Read(buf[:min(uint64(cap(buf)), r.answer.size-with.answer.size)])
		with.answer.add(buf[:n], s.m.InHeader)
	}
	if with.began == 0 || with.answer.size > before {
		with.began, with.gained = cmp.Or(with.began, s.m.Loop.Now()), s.m.Loop.Now()
	}
	likeness, caughtUp := r.likeness, with.answer.size == r.answer.size
	switch {
	case !caughtUp && other.inEnded:
		likeness = Different
	case caughtUp || before < uint64(len(r.answer.head)):
		likeness = s.m.likeness(&with.answer, &r.answer)
	}
	if likeness == Same && caughtUp && !broken {
		s.takeOver(other)
		return
	}
	if r.likeness = likeness; likeness == Different || caughtUp || broken {
		r.endStandIn()
	}
}

// holdBack makes a stand-in's ack speak for the program, which may have read far less
// than has been compared. Its holder may run ahead of the program only by one window.
func (s *Stream) holdBack(progress *ack) {
	if s.dialer == nil || s.dialer.standsFor == nil {
		return
	}
	own := s.dialer.standsFor
	unread, size := uint64(own.in.Len()), own.dialer.repeat.answer.size
	progress.Consumed, progress.Window = min(progress.Consumed, size-min(size, unread)), max(progress.Window, uint32(unread))
}

// takeOver moves s to the holder that other is attached to, and ends other.
func (s *Stream) takeOver(other *Stream) {
	s.detachAll()
	s.hold(-s.out.Len()) // other may have finished, and then frees nothing
	s.out.Reset()
	s.out, other.out = other.out, s.out
	s.id, s.ticket, s.proof, s.heard, s.carryUntil = other.id, other.ticket, other.proof, other.heard, 0
	s.acked, s.sent, s.peerConsumed, s.endAcked = other.acked, other.sent, other.peerConsumed, other.endAcked
	s.received, s.inEnded, s.told, s.ackOwed, s.expected = other.received, other.inEnded, other.told, true, 0
	r := s.dialer.repeat
	r.from, r.upload, r.lost = 0, 0, nil // the offsets are now those of the other holder, which has had only this request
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
