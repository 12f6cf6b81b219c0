package session

// A reset is lost if its flow breaks just then. A reader finds that out when it
// resumes, but a holder never resumes: it would keep the stream, and its program's
// connection, for maxSilence. So a reader that leaves early also pings the
// holder with the stream's ticket, until that is answered or confirmWait has passed.

// sayFarewell starts that ping, if the holder may still be at work on the stream.
func (s *Stream) sayFarewell() {
	// A stand-in's ticket may have passed to the stream that it stood for.
	if s.err != nil || s.dialer == nil || s.dialer.standsFor != nil || !s.established || s.inEnded && s.endAcked || s.lost() {
		return
	}
	ping := s.m.dial(s.id, s.link, Service{Kind: Ping}, nil, 0)
	ping.ticket, ping.attempt, ping.dialer.pick, ping.closed = s.ticket, s.attempt, s.dialer.pick, true
}

// hearFarewell resets the holder's half of a stream if the hello is its reader's farewell.
func (s *Stream) hearFarewell(h *hello) {
	if h.Service.Kind == Ping && h.Resume == s.ticket {
		s.finish(ErrReset)
	}
}
