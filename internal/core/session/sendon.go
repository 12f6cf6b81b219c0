package session

// SendOn ends an accepted stream as a holder that stops would. Its reader gets ErrGone, and may ask another.
func (s *Stream) SendOn() {
	s.stopReading()
	s.leave(recordGone, ErrClosed)
}
