package leg

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A probe is as long as a request, or as a page.
	shortProbe = headerUnit
	pageProbe  = 56 << 10
	// A page may stand in a queue for this long between two pieces.
	pageQueue = 3 * time.Second
)

// verdict is what a probe has shown of a leg.
type verdict byte

const (
	sound   verdict = iota
	late            // the probe is overdue, and a ping has been sent after it
	spoiled         // the ping overtook the probe, or nothing came at all
)

// probe is a branch of zeros, which the other end sends back. It is the one
// test of a path. Under the mask it looks like a session and cannot be forged,
// so a router cannot pass it and drop those.
type probe struct {
	end       *flow.End
	size, got int
	sent      time.Duration
	moved     time.Duration // when it was sent, or more of it came back
}

// Probe tests the leg, unless a test is under way or has just been passed. Call it when a hello is late.
func (l *Leg) Probe() {
	if l.timely == 0 || l.loop.Now() >= l.timely+leastTimeout {
		l.start(shortProbe)
	}
}

// ProbePage tests whether the leg carries a whole page, unless it is busy
// carrying some. Call it when a session was answered and then stalled.
func (l *Leg) ProbePage() {
	if l.Load() >= widenAt {
		return
	}
	if allowed := l.pages.Take(l.loop.Now(), Patience/2, 1); allowed {
		if l.probe != nil && l.probe.size == shortProbe && l.verdict == sound {
			l.probe.size += pageProbe
			l.probe.end.Write(make([]byte, pageProbe))
		}
		l.start(pageProbe)
	}
}

func (l *Leg) start(size int) {
	if l.probe == nil && !l.closed() {
		l.probe = &probe{end: l.branch(branchProbe, nil), size: size, sent: l.loop.Now(), moved: l.loop.Now()}
		l.probe.end.Write(make([]byte, size))
		l.probe.end.Watch(l.task)
	}
}

// echo answers the other end's probe.
func (l *Leg) echo(end *flow.End) {
	task, expires := &sched.Task{}, l.loop.Now()+4*Patience
	task.Run = func() {
		end.Pass(end)
		l.loop.At(task, expires)
		if end.Closed() || l.loop.Now() >= expires {
			end.Close()
			l.loop.At(task, sched.Never)
		}
	}
	end.Watch(task)
}

// judge follows the probe. It returns the round trip if its first bytes have
// just come back, and when to look again.
func (l *Leg) judge() (rtt, next time.Duration) {
	p, now := l.probe, l.loop.Now()
	if p == nil || l.verdict == spoiled {
		return 0, sched.Never
	}
	if p.end.Buffered() > 0 {
		back := make([]byte, p.end.Buffered())
		p.end.Read(back)
		if slices.Max(back) != 0 {
			l.verdict = spoiled
			return 0, sched.Never
		}
		if p.got < shortProbe && p.got+len(back) >= shortProbe {
			rtt = now - p.sent
			l.rtt.Observe(rtt)
			if rtt <= 2*leastTimeout {
				l.timely = now
			}
		}
		p.got, p.moved, l.verdict = p.got+len(back), now, sound
		if p.got >= p.size || p.got >= shortProbe && now >= p.sent+Patience {
			p.end.Close()
			l.probe = nil
			return rtt, sched.Never
		}
	}
	overdue := p.moved + l.rtt.Timeout(leastTimeout, 2*leastTimeout)
	if p.got >= shortProbe {
		overdue += pageQueue
	}
	switch {
	case now < overdue:
		return rtt, overdue
	case now >= overdue+Patience:
		l.verdict = spoiled
	case l.verdict == sound:
		// Time alone condemns nothing: a slow mesh keeps things in order, and a dropper does not.
		l.verdict = late
		l.send(opPing, nil)
	}
	return rtt, overdue + Patience
}
