package session

import "time"

// Slept says that the machine has slept for so long, while the loop's clock stood still.
func (m *Manager) Slept(length time.Duration) {
	for _, s := range m.streams {
		if s.dialer != nil {
			s.dialer.sleep(length)
		}
	}
}

func (d *dialer) sleep(length time.Duration) {
	if d.unanswered() {
		d.slept += length
		d.pipe.wake()
	}
}

// unanswered reports whether a holder that the reader has not heard from may have acted on the stream.
func (d *dialer) unanswered() bool { return !d.pipe.established && d.pipe.sent > 0 }

// tendUnanswered ends such a stream before that holder can have forgotten it, and would take it for new.
func (d *dialer) tendUnanswered() {
	if until := d.pipe.heard + maxSilence - d.slept; d.m.Loop.Now() < until {
		d.pipe.wakeBy(until)
	} else {
		d.pipe.finish(ErrUnanswered)
	}
}
