package rate

import "time"

const (
	// No overload adds longHoldup between two acknowledgements, unless the line is very slow.
	longHoldup = MaxAckDelay + lowQueue
	// A line that is merely slow makes every sample later than the last. From
	// the jumpsOfASlowLine-th in a row, that is the explanation.
	jumpsOfASlowLine = 3
	// A line that holds packets for more than holdupShare of the time works that way, and
	// its rate is the average. It may run ahead of that share by holdupAllowance.
	holdupShare     = 0.5
	holdupAllowance = time.Second
	// Where Wi-Fi holds packets in front of a slower line, that line goes on for as long as it has a queue. So a cushion
	// is kept on a line whose holdups of over highQueue come in threes within habitWithin. Each delays a call by as much.
	cushion     = 20 * time.Millisecond
	habitWithin = 3 * time.Second
)

// holdups recognises the moments at which a line held all packets, as a radio or a
// starved machine does. Our own queue grows packet by packet; a holdup adds its delay at one step.
type holdups struct {
	previous Sample
	jumps    int              // in a row
	heardAt  time.Duration    // when we heard of the last; earlier packets may have overflowed its queue
	longAt   time.Duration    // likewise, of the last long one
	feltAt   [3]time.Duration // likewise, of the last few of over highQueue, newest first
	calm     bool             // a trial has met no queue since; an overload makes steps too, but without that
	spent    Pacer
}

// explains reports whether a holdup lies between a sample and the one before.
func (h *holdups) explains(now time.Duration, s Sample) bool {
	previous := h.previous
	h.previous = s
	jump := s.arrivedAfter(previous) - s.sentAfter(previous)
	if jump <= lowQueue || s.queue <= highQueue {
		h.jumps = 0
		return false
	}
	h.jumps++
	if h.jumps >= jumpsOfASlowLine || !h.excuses(now, jump) {
		return false
	}
	h.heardAt = now
	if jump > longHoldup {
		h.longAt = now
	}
	if jump > highQueue && h.calm {
		h.feltAt, h.calm = [...]time.Duration{now, h.feltAt[0], h.feltAt[1]}, false
	}
	return true
}

// habitual reports whether the line keeps holding packets.
func (h *holdups) habitual(now time.Duration) bool {
	return h.feltAt[2] != 0 && now-h.feltAt[2] < habitWithin
}

// excuses counts time in which the line passed nothing, unless there has been too much of that.
func (h *holdups) excuses(now, idle time.Duration) bool {
	if h.spent.Backlog(now) > holdupAllowance {
		return false
	}
	h.spent.busyUntil = max(h.spent.busyUntil, now) + time.Duration(float64(min(idle, holdupAllowance))/holdupShare)
	return true
}
