package session

import "time"

// Slept says that the machine has slept for so long, while the loop's clock stood still.
func (m *Manager) Slept(length time.Duration) {
	for _, s := range m.streams {
		if s.unanswered() {
			s.dialer.slept += length
			m.Loop.Wake(&s.task)
		}
	}
}

// unanswered reports whether a holder that the reader has not heard from may have acted on the stream.
func (s *Stream) unanswered() bool { return s.dialer != nil && !s.established && s.sent > 0 }

// tendUnanswered ends such a stream before that holder can have forgotten it, and would take it for new.
func (s *Stream) tendUnanswered() {
	if until := s.heard + maxSilence - s.dialer.slept; s.m.Loop.Now() < until {
		s.m.Loop.By(&s.task, until)
	} else {
		s.finish(ErrUnanswered)
	}
}
