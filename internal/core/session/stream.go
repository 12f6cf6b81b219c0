package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Stream is one connection, as its program sees it. Its methods never block.
//
// A stream is a pipe, which moves the bytes, and one of two halves, which gives that its flows and its share of the router.
type Stream struct {
	// Notify is called, from the loop, when a Read or Write may now get further.
	Notify func()

	terms
	pipe
	dialer  *dialer  // the reader's half, and nil at the holder
	visitor *visitor // the holder's half, and nil at the reader
	index   int      // in Manager.streams
}

// terms are what the two halves of a stream must agree on.
type terms struct {
	id         streamID
	link       claim.Link
	service    Service
	ticket     ticket
	carryUntil time.Duration // not zero until the halves have met under a newer claim
}

// Block returns the block that the stream is to.
func (t *terms) Block() claim.Address { return t.link.Block }

// Link returns the link that the reader used.
func (t *terms) Link() claim.Link { return t.link }

// Service returns what the reader asked for.
func (t *terms) Service() Service { return t.service }

// run does everything that the stream can do now.
func (s *Stream) run() {
	s.half.run()
	if s.Notify != nil {
		s.Notify()
	}
}

// Read returns 0 and nil if nothing has arrived. It returns io.EOF only after
// all that the other end meant to send.
func (s *Stream) Read(p []byte) (int, error) {
	if s.visitor != nil {
		return s.visitor.readRequest(p)
	}
	return s.read(p)
}

// Write takes as much of p as there is room for, which may be nothing.
func (s *Stream) Write(p []byte) (int, error) {
	if s.visitor != nil {
		return s.visitor.writeAnswer(p)
	}
	return s.write(p)
}

// Close delivers what was written, in the background, and discards what arrives.
func (s *Stream) Close() {
	s.close()
	if s.dialer != nil && !s.established && s.written() == 0 {
		s.Abort()
	}
}

// These are for a dialled stream.

// Prefer sets the pick that a dialled stream starts with, so that its caller can try each
// of a block's holders in turn. It must come before the first hello is sent.
func (s *Stream) Prefer(pick byte) { s.dialer.attempt.picks.choose(pick) }

// WantReceipt makes a reader find out what Delivered reports. It must come before the first Write.
func (s *Stream) WantReceipt() {
	if s.dialer != nil {
		s.dialer.wantReceipt()
	}
}

// Attempts returns how many times the reader has tried to attach.
func (s *Stream) Attempts() int {
	if s.visitor != nil {
		return int(s.visitor.attempt)
	}
	return int(s.dialer.attempt.count)
}

// Speech returns what a dialled stream's holder has said of its service.
func (s *Stream) Speech() claim.Speech { return s.dialer.speech }

// Repetition returns who may be asked what a dialled stream's holder has been, by that holder's word.
func (s *Stream) Repetition() Repetition { return s.dialer.repetition }

// GotKey reports whether a herald has answered a hello with a list that has a key for the stream's link.
func (s *Stream) GotKey() bool { return s.dialer.attempt.keyLists.listed > 0 }

// These are for an accepted stream.

// Unnamed reports whether the visitor has shown only the common pass so far. Link then returns the common link, which admits nobody.
func (s *Stream) Unnamed() bool { return s.visitor != nil && s.visitor.unnamed() }

// EarlyStamp returns a number that must be on disk, for Config.EarlyFloor,
// before the stream's bytes are acted on. It is 0 if there is no need.
func (s *Stream) EarlyStamp() int64 {
	if s.visitor == nil {
		return 0
	}
	return s.visitor.earlyStamp
}

// Evicted reports whether the holder has broken off this stream for want of
// memory. Its program must then let go of all that it keeps for it.
func (s *Stream) Evicted() bool { return s.visitor != nil && s.visitor.state == evicted }

// Refuse ends an accepted stream that its service did not take. If nothing has
// been read or written, the reader tries the block's other holders before it fails.
func (s *Stream) Refuse() { s.visitor.refuse() }

// SendOn ends an accepted stream that another holder should have. If nothing has been read, its reader starts again,
// and never takes that for a refusal. Otherwise it gets ErrGone, as from a holder that stops, and may ask another.
func (s *Stream) SendOn() { s.visitor.sendOn() }
