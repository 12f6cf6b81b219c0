package rate

import "time"

// A Pacer models a link of a given rate: it knows until when that link is busy
// with what we have sent.
type Pacer struct {
	busyUntil time.Duration
	paused    bool // a burst has ended, and the next waits until it can be a long one
	// lead is extra backlog that keeps the link busy while a loaded processor wakes us late.
	lead time.Duration
}

// IdlePacer returns a pacer whose link has been idle since some time.
func IdlePacer(since time.Duration) Pacer { return Pacer{busyUntil: since} }

// BusyUntil is when the link will have sent all.
func (p *Pacer) BusyUntil() time.Duration { return p.busyUntil }

// Paused reports whether a burst has ended, and the next has to wait.
func (p *Pacer) Paused() bool { return p.paused }

// Charge counts bytes that were sent.
func (p *Pacer) Charge(now time.Duration, bytes int, bytesPerSecond float64) {
	p.busyUntil = max(p.busyUntil, now) + SendingTime(bytes, bytesPerSecond)
}

// SendingTime is how long a link needs for some bytes.
func SendingTime(bytes int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(bytes) * float64(time.Second) / bytesPerSecond)
}

// Backlog is how long the link will still be busy.
func (p *Pacer) Backlog(now time.Duration) time.Duration { return max(p.busyUntil-now, 0) }

// Admits counts an event, unless events have run ahead of their rate by burst.
func (p *Pacer) Admits(now time.Duration, perSecond float64, burst time.Duration) bool {
	if p.Backlog(now) >= burst {
		return false
	}
	p.Charge(now, 1, perSecond)
	return true
}

// Allows reports whether a packet may leave, keeping the backlog near burst at most.
func (p *Pacer) Allows(now, burst time.Duration) bool {
	waits := p.waits(now, burst)
	if p.paused && !waits {
		late := now - p.ResumeAt(burst)
		wanted := min(max(2*late-burst/4, 0), 3*burst)
		p.lead += (wanted - p.lead) / 8
	}
	p.paused = waits
	return !waits
}

// waits reports whether Allows would refuse, and changes nothing.
func (p *Pacer) waits(now, burst time.Duration) bool {
	if p.paused {
		return p.Backlog(now) > burst/2+p.lead
	}
	return p.Backlog(now) >= burst+p.lead
}

// ResumeAt leaves a quarter of the burst for the timer to be late.
func (p *Pacer) ResumeAt(burst time.Duration) time.Duration {
	if !p.paused {
		return longAgo
	}
	return p.busyUntil - burst/4 - p.lead
}
