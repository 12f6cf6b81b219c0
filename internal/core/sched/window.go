package sched

import "time"

const (
	// A shorter round trip says more about batching than about the path.
	leastTrip = 250 * time.Millisecond
	// On a long path each lost packet stalls a small window for seconds, which looks like a narrow line and would keep
	// it small. So beyond usualLength of round trip, the least size is added again for each lengthStep.
	usualLength, lengthStep = 400 * time.Millisecond, 25 * time.Millisecond
	// What a window has learnt lasts this long after it was last full.
	windowMemory = time.Minute
)

// Window bounds the work that is on a path to what the path carries in two round trips. That keeps the path
// busy and its queue short. The rest waits at the sender, which can still choose its order or give it up.
type Window struct {
	// First is the size until the path has been filled, and Least bounds it afterwards.
	First, Least int
	// Length is the path's least round trip, if that is known.
	Length time.Duration
	// Flying is how much is on the path. The user adds what it sends, and takes off what is lost.
	Flying int

	size     int // 0 until measured
	carried  int // since periodAt
	periodAt time.Duration
	fullAt   time.Duration
	busy     bool // it has been full since periodAt
	filled   bool // it has been full since it last ran dry
	before   int  // what was on the path then
}

// Size returns how much may be on the path.
func (w *Window) Size(now time.Duration) int {
	if !w.measured(now) {
		return max(w.First, w.least())
	}
	return w.size
}

// Distrust replaces a First size by what is on the path already, once that is twice the least.
func (w *Window) Distrust(now time.Duration) {
	if !w.measured(now) && w.Flying >= 2*w.least() {
		w.size, w.fullAt = min(w.Flying, w.Size(now)), now
	}
}

func (w *Window) least() int { return w.Least * int(1+max(0, w.Length-usualLength)/lengthStep) }

func (w *Window) measured(now time.Duration) bool { return w.size != 0 && now < w.fullAt+windowMemory }

// Full reports whether more should wait.
func (w *Window) Full(now time.Duration) bool { return w.Flying >= w.Size(now) }

// Arrived notes that n has reached the far end of a path whose round trip, with no queue, is trip.
func (w *Window) Arrived(now time.Duration, n int, trip time.Duration) {
	elapsed, size, full := now-w.periodAt, w.Size(now), w.Full(now)
	w.Flying, w.carried, w.busy, trip = w.Flying-n, w.carried+n, w.busy && full, max(trip, leastTrip)
	w.filled = w.filled || full
	if elapsed >= trip {
		// A period shows what the path carries if the window was full, or if the path had a queue all the same.
		fit := max(int(int64(w.carried)*int64(2*trip)/int64(elapsed)), w.least())
		if w.busy || 2*w.carried < w.before && fit < w.Flying {
			w.size, w.fullAt = max(fit, size/2), now // one stall, as for a lost packet, must not empty it
		}
	}
	// One that has held work back and has then run dry was never measured at its best, and the next burst should not wait for it again.
	if w.filled && w.Flying < size/4 && w.measured(now) {
		w.size, w.filled = max(w.size, min(2*size, w.First)), false
	}
	if elapsed >= trip || full && !w.busy {
		w.periodAt, w.carried, w.before, w.busy = now, 0, w.Flying, full
	}
}
