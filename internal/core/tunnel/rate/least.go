package rate

import "time"

// The least delay of a path is remembered for RecentWindow, and also for LongWindow.
const (
	RecentWindow = 15 * time.Second
	LongWindow   = 5 * time.Minute
)

// WindowedMin is the least value of the last one or two windows.
type WindowedMin struct {
	current, previous time.Duration
	since             time.Duration
	started           bool
}

// Add takes a sample.
func (w *WindowedMin) Add(now, window, value time.Duration) {
	switch {
	case !w.started:
		*w = WindowedMin{value, value, now, true}
	case now-w.since >= window:
		*w = WindowedMin{value, w.current, now, true}
	default:
		w.current = min(w.current, value)
	}
}

// Least is 0 before the first sample.
func (w *WindowedMin) Least() time.Duration { return min(w.current, w.previous) }
