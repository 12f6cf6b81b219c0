package session

import "time"

// A program's last words often come right before its reset, as when a web server refuses an upload
// that it has not read. TCP delivers them, so a stream does too.

// breaking is the state of a stream whose reset waits behind its last bytes.
type breaking struct {
	giveUp time.Duration
	asked  *attachment // the last on which an ack was asked for
}

// Break is Abort, once the other end has all that was written. It waits for that in the background, for up to maxSilence.
func (s *Stream) Break() {
	if s.err != nil || s.out.Len() == 0 || s.m.leaving != nil {
		s.Abort()
		return
	}
	s.stopReading()
	s.Disown()
	s.breaking = &breaking{giveUp: s.m.Loop.Now() + maxSilence}
	s.m.Loop.Wake(&s.task)
}

func (s *Stream) tendBreak() {
	b := s.breaking
	if s.out.Len() == 0 || s.m.Loop.Now() >= b.giveUp {
		s.Abort()
		return
	}
	if s.attached() {
		// A few bytes are not acknowledged unasked.
		if a := s.attachments[0]; a != b.asked && a.sent >= s.written() && a.channel.End.Room() > 0 {
			b.asked = a
			s.sendAck(recordPing)
		}
	}
	s.m.Loop.By(&s.task, b.giveUp)
}
