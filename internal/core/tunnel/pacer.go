package tunnel

import "time"

// pacer models a link of a given rate: it knows until when that link is busy
// with what we have sent.
type pacer struct {
	busyUntil time.Duration
	paused    bool // a burst has ended, and the next waits until it can be a long one
	// lead is extra backlog that keeps the link busy while a loaded processor wakes us late.
	lead time.Duration
}

func (p *pacer) charge(now time.Duration, bytes int, bytesPerSecond float64) {
	p.busyUntil = max(p.busyUntil, now) + sendingTime(bytes, bytesPerSecond)
}

func sendingTime(bytes int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) * float64(time.Second) / bytesPerSecond)
}

func (p *pacer) backlog(now time.Duration) time.Duration { return max(p.busyUntil-now, 0) }

// admits counts an event, unless events have run ahead of their rate by burst.
func (p *pacer) admits(now time.Duration, perSecond float64, burst time.Duration) bool {
	if p.backlog(now) >= burst {
		return false
	}
	p.charge(now, 1, perSecond)
	return true
}

// allows reports whether a packet may leave, keeping the backlog near burst at most.
func (p *pacer) allows(now, burst time.Duration) bool {
	if !p.paused {
		p.paused = p.backlog(now) >= burst+p.lead
	} else if p.backlog(now) <= burst/2+p.lead {
		late := now - p.resumeAt(burst)
		wanted := min(max(2*late-burst/4, 0), 3*burst)
		p.lead += (wanted - p.lead) / 8
		p.paused = false
	}
	return !p.paused
}

// resumeAt leaves a quarter of the burst for the timer to be late.
func (p *pacer) resumeAt(burst time.Duration) time.Duration {
	if !p.paused {
		return longAgo
	}
	return p.busyUntil - burst/4 - p.lead
}
