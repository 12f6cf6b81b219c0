package session

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// A reset is lost if its flow breaks just then. A reader finds that out when it
// resumes, but a holder never resumes: it would keep the stream, and its program's
// connection, for maxSilence. So a reader that leaves early also pings the
// holder with the stream's ticket, until that is answered or confirmWait has passed.

// sayFarewell starts that ping, if the holder may still be at work on the stream.
func (s *Stream) sayFarewell() {
	if s.err != nil || s.dialer == nil || s.inEnded && s.endAcked {
		return
	}
	if !s.established {
		s.awaitReply()
		return
	}
	ping := s.m.dial(s.id, s.link, Service{Kind: Ping}, nil)
	ping.ticket, ping.attempt, ping.dialer.pick, ping.closed = s.ticket, s.attempt, s.dialer.pick, true
}

// hearFarewell resets the holder's half of a stream if the hello is its reader's farewell.
func (s *Stream) hearFarewell(h *hello, holder *Holder) {
	if h.Service.Kind == Ping && s.resumedBy(h, holder) {
		s.finish(ErrReset)
	}
}

// awaitReply leaves the hello of a stream that ends before its first reply to another, which resets it once
// that has come. It sends no hello of its own, and waits no longer than a timeout, since the site may be overloaded.
func (s *Stream) awaitReply() {
	n := len(s.attachments)
	if n == 0 || s.service.Kind == Ping || s.dialer.heir || s.m.Loop.Now() >= s.attachments[n-1].began+s.m.timeout() {
		return
	}
	heir := s.m.dial(s.id, s.link, s.service, nil)
	heir.attempt, heir.sent, heir.closed, heir.dialer.heir = s.attempt, s.sent, true, true
	heir.attachments, s.attachments = s.attachments, nil
	for _, a := range heir.attachments {
		a.channel.End.Watch(&heir.task)
	}
}

// tendHeir returns when the stream that awaitReply has started is given up.
func (s *Stream) tendHeir() time.Duration {
	until := s.dialer.dialled + s.m.timeout()
	if s.established || len(s.attachments) == 0 || s.m.Loop.Now() >= until {
		s.Abort()
		return sched.Never
	}
	return until
}
