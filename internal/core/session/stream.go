package session

import (
	"io"
	"time"

	"lanternwick.org/wick/internal/core/bytequeue"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// Stream is one connection. Its methods never block.
type Stream struct {
	// Notify is called, from the loop, when a Read or Write may now get further.
	Notify func()

	m       *Manager
	task    sched.Task
	index   int // in m.streams
	id      streamID
	ticket  ticket
	proof   [8]byte // see proofUnder
	link    claim.Link
	service Service

	dialer      *dialer  // nil at the holder
	visitor     *visitor // nil at the reader
	attachments []*attachment
	attempt     uint32 // of the newest hello
	established bool   // the other end has shown that it is live

	heard, spoke time.Duration // when anything last came, and when the last ack went
	active       time.Duration // when data last came or went

	out          outbox
	acked        uint64 // offset of out's first byte
	sent         uint64 // the most that any attachment has sent
	expected     uint64 // offset that the program will write up to, by its own word or by a guess
	answerEnd    uint64 // see EndMessage
	peerConsumed uint64
	peerWindow   int
	outEnded     bool
	endAcked     bool
	pieces       sched.Budget // see gathers
	answered     uint64       // what had been received when pieces was last filled

	in       bytequeue.Queue
	received uint64
	inEnded  bool
	endedAt  time.Duration
	told     ack // the last ack sent
	ackOwed  bool

	wantsReceipt bool // the reader does
	spilt        bool // bytes have arrived that no program took
	stranded     bool // our program has offered bytes that will never be acknowledged

	carryUntil time.Duration // set until it has resumed under a newer claim

	closed   bool      // by our program
	breaking *breaking // nil unless Break was called
	err      error     // set once the stream has finished
}

// Block returns the block that the stream is to.
func (s *Stream) Block() claim.Address { return s.link.Block }

// Link returns the link that the reader used.
func (s *Stream) Link() claim.Link { return s.link }

// Service returns what the reader asked for.
func (s *Stream) Service() Service { return s.service }

// Attempts returns how many times the reader has tried to attach.
func (s *Stream) Attempts() int { return int(s.attempt) }

// Established reports whether the other end has answered.
func (s *Stream) Established() bool { return s.established }

// HasPage reports whether the other end's bytes have ended, or are more than a page's worth.
func (s *Stream) HasPage() bool { return s.inEnded || s.received >= pageSize }

// Readable reports whether Read has bytes or the end to give.
func (s *Stream) Readable() bool { return s.in.Len() > 0 || s.inEnded }

// Taken returns how many bytes the other end is known to have read from its stream.
func (s *Stream) Taken() uint64 { return s.peerConsumed }

// Err returns why the stream has finished, or nil while it has not.
func (s *Stream) Err() error { return s.err }

// EarlyStamp returns a number that must be on disk, for Config.EarlyFloor,
// before the stream's bytes are acted on. It is 0 if there is no need.
func (s *Stream) EarlyStamp() int64 {
	if s.visitor == nil {
		return 0
	}
	return s.visitor.earlyStamp
}

// Read returns 0 and nil if nothing has arrived. It returns io.EOF only after
// all that the other end meant to send.
func (s *Stream) Read(p []byte) (int, error) {
	if s.visitor != nil && s.repeatsRequest() {
		s.Refuse()
	}
	n := s.in.Read(p)
	s.hold(-n)
	if s.err == nil && n > 0 {
		s.moved(n)
		s.m.Loop.Wake(&s.task)
	}
	if v := s.visitor; v != nil && n > 0 && !v.read {
		v.read = true
		s.noteRequest()
	}
	switch {
	case n > 0 || s.in.Len() > 0:
		return n, nil
	case s.closed:
		return 0, ErrClosed
	case s.inEnded:
		return 0, io.EOF
	}
	return 0, s.err
}

// Write takes as much of p as there is room for, which may be nothing.
func (s *Stream) Write(p []byte) (int, error) {
	if s.err != nil {
		s.stranded = s.stranded || len(p) > 0
		return 0, s.err
	}
	if s.outEnded {
		return 0, ErrClosed
	}
	n := max(0, min(len(p), s.room()))
	if v := s.visitor; v != nil && len(p) > 0 && v.cramped != (n < len(p)) {
		v.cramped = n < len(p)
		s.m.Loop.Wake(&s.task)
	}
	if n > 0 {
		s.out.Write(p[:n])
		s.hold(n)
		s.m.Loop.Wake(&s.task)
	}
	if offered := s.written() + uint64(len(p)-n); n < len(p) && offered > max(s.expected, maxUnsent) {
		s.expected = offered * guessGain
	}
	return n, nil
}

// guessGain turns what a program has been seen to have into a guess at its whole answer.
const guessGain = 4

// Expect says that n more bytes will be written. Links send short transfers first, and
// can then tell a download from a page by its first bytes. A wrong n costs only time.
func (s *Stream) Expect(n uint64) { s.expected = s.written() + min(n, 1<<40) }

// foreseen returns the offset that the transfer under way will reach, as far as is known.
func (s *Stream) foreseen() uint64 {
	if s.outEnded {
		return s.written()
	}
	return max(s.written(), s.expected)
}

// written returns the offset after the last byte of data.
func (s *Stream) written() uint64 { return s.acked + uint64(s.out.Len()) }

// CloseWrite tells the other end that no more is coming.
func (s *Stream) CloseWrite() {
	s.outEnded = true
	s.m.Loop.Wake(&s.task)
}

// Close delivers what was written, in the background, and discards what arrives.
func (s *Stream) Close() {
	s.ackOwed = s.ackOwed || s.OwesReceipt()
	s.stopReading()
	s.CloseWrite()
	if s.dialer != nil && !s.established && s.written() == 0 {
		s.Abort()
	}
}

// stopReading frees what has arrived. Until then it counts as buffered, also
// after the stream has finished: the other end can finish it at will.
func (s *Stream) stopReading() {
	s.spilt = s.spilt || s.in.Len() > 0
	s.hold(-s.in.Len())
	s.in.Reset()
	s.closed = true
}

// Abort ends the stream at once. The other end reads ErrReset.
func (s *Stream) Abort() {
	s.stopReading()
	s.leave(recordReset, ErrClosed)
}

// Refuse ends an accepted stream that its service did not take. If nothing has
// been read or written, the reader tries the block's other holders before it fails.
func (s *Stream) Refuse() {
	record := recordRefuse
	if s.visitor != nil && s.visitor.read {
		record = recordReset // what was read must not reach a second holder
	}
	s.stopReading()
	s.leave(record, ErrClosed)
}

// leave finishes the stream and says so. If that is lost, a reader finds out
// when it tries to resume, and a holder from the farewell.
func (s *Stream) leave(record byte, err error) {
	switch {
	case s.visitor == nil:
	case record == recordRefuse:
		s.m.refused.add(s.ticket.key(), s.m.Loop.Now())
	case record == recordElsewhere, record == recordFull:
		s.m.sentAway.add(s.ticket.key(), s.m.Loop.Now())
	}
	s.sayFarewell()
	if s.m.leaving.cutsShort(s) {
		s.detachAll()
	}
	for _, a := range s.attachments {
		if a.ready {
			a.channel.Send(s.lastRecord(record))
		}
	}
	s.m.leaving.keepFlows(s)
	s.finish(err)
}

func (s *Stream) finish(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	if s.waiting() {
		s.stopReading()
	}
	s.stranded = s.out.Len() > 0
	s.release(s.out.Len(), false)
	s.detachAll()
	s.m.forget(s)
	s.m.Loop.At(&s.task, sched.Never)
	s.m.Loop.Wake(&s.task)
}

// run does everything that the stream can do now.
func (s *Stream) run() {
	if s.Evicted() {
		s.part()
	}
	if s.err == nil {
		s.receive()
	}
	if s.err == nil && s.dialer == nil {
		s.m.pool.admit(s, false)
	}
	if s.err == nil && s.unanswered() {
		s.tendUnanswered()
	}
	if s.err == nil && s.carryUntil != 0 {
		s.tendCarry()
	}
	if s.err == nil && s.dialer != nil {
		s.tendSearch()
	}
	if s.err == nil {
		s.send()
		s.m.pool.settle(s)
		s.watch()
	}
	if s.err == nil && s.breaking != nil {
		s.tendBreak()
	}
	if s.Notify != nil {
		s.Notify()
	}
}

// watch finishes a stream that is complete or abandoned, and sets the alarm.
func (s *Stream) watch() {
	giveUp := s.heard + maxSilence
	if !s.established && (s.waiting() || s.dialer != nil && s.closed) {
		giveUp = s.heard + confirmWait
	} else if s.shutOut() {
		giveUp = s.heard + LongSilence
	}
	switch {
	case s.endAcked && (s.closed || s.inEnded) && !s.staysForReceipt():
		s.leave(recordReset, ErrClosed)
	case s.m.Loop.Now() >= giveUp && s.waiting(): // its reader may only have been paused, and can then start again
		s.leave(recordElsewhere, ErrUnreachable)
	case s.m.Loop.Now() >= giveUp:
		s.finish(ErrUnreachable)
	case s.dialer != nil:
		s.m.Loop.By(&s.task, min(giveUp, s.redial()))
	default:
		s.m.Loop.By(&s.task, giveUp)
	}
}
