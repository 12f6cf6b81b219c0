package session

// SendOn ends an accepted stream that another holder should have. If nothing has been read, its reader starts again,
// and never takes that for a refusal. Otherwise it gets ErrGone, as from a holder that stops, and may ask another.
func (s *Stream) SendOn() {
	record := recordGone
	if s.visitor != nil && !s.visitor.read && s.written() == 0 {
		record = recordElsewhere
	}
	s.stopReading()
	s.leave(record, ErrClosed)
}
