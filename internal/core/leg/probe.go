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
	// A page may stand in a queue for this long between two pieces of its trickle.
	pageQueue = 1500 * time.Millisecond
	// A late probe is lost once this many pings, one after another, have overtaken it.
	overtakers = 2
	// A probe may be waiting behind the leg's own sessions, whose number a site or a reader chooses. While those get
	// further than it has, it is excused. That ends after longestExcuse, since a dropper could pass one of its own.
	longestExcuse = 16 * time.Second
)

// probe is a branch of zeros, which the other end sends back. It is the one
// test of a path. Under the mask it looks like a session and cannot be forged,
// so a router cannot pass it and drop those.
type probe struct {
	end       *flow.End
	size, got int
	sent      time.Duration
	moved     time.Duration // when it was sent, or more of it came back
	queuedAt  time.Duration // when a session last got further since then
	pings     int           // sent after it since then; 0 unless it is late
}

// carried notes that so many bytes of a session have arrived.
func (l *Leg) carried(total int) {
	p, now := l.probe, l.loop.Now()
	if l.carriedAt = now; p == nil || total <= p.got || now > p.moved+longestExcuse {
		return
	}
	if p.queuedAt = now; l.stalled() { // pings overtake any page that waits
		p.pings = 0
		l.loop.Wake(l.task)
	}
}

// silentSince returns since when nothing has excused the probe.
func (p *probe) silentSince() time.Duration { return max(p.moved, p.queuedAt) }

// answer is the last time that a probe came back.
type answer struct {
	at, trip time.Duration // trip leaves out the padding
}

// Counts are the tests that a router has made of legs, at either end.
type Counts struct{ Probes, Condemned uint64 }

// Probe tests the leg, unless a test is under way or has just been passed.
func (l *Leg) Probe() {
	if l.answer.at == 0 || l.loop.Now() >= l.answer.at+max(leastTimeout, 4*l.answer.trip) {
		l.start(shortProbe)
	}
}

// ProbePage tests whether the leg carries a whole page. Call it when a session was answered and then fell silent.
func (l *Leg) ProbePage() {
	if allowed := l.pages.Take(l.loop.Now(), MaxSilence/2, 1); allowed {
		if p := l.probe; p != nil && p.size == shortProbe {
			p.size += pageProbe
			p.end.Write(make([]byte, pageProbe))
		}
		l.start(pageProbe)
	}
}

func (l *Leg) start(size int) {
	if l.probe == nil && !l.closed() {
		l.counts.Probes++
		l.probe = &probe{end: l.branch(branchProbe, nil), size: size, sent: l.loop.Now(), moved: l.loop.Now()}
		l.probe.end.Write(make([]byte, size))
		l.probe.end.Watch(l.task)
	}
}

// echo answers the other end's probe.
func (l *Leg) echo(end *flow.End) {
	task, expires := &sched.Task{}, l.loop.Now()+4*MaxSilence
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

func (l *Leg) timeout() time.Duration { return l.rtt.Timeout(leastTimeout, 2*leastTimeout) }

func (l *Leg) late() bool { return l.probe != nil && l.probe.pings > 0 }

// stalled reports whether a page probe has come back in part, and the rest is late.
func (l *Leg) stalled() bool { return l.late() && l.probe.got >= shortProbe }

func (l *Leg) condemn() {
	if !l.failed {
		l.failed = true
		l.counts.Condemned++
		l.loop.Wake(l.task)
	}
}

func (l *Leg) ping() {
	l.probe.pings++
	l.pings++
	l.send(opPing, []byte{l.pings})
}

// ponged takes the answer to a ping. Time alone condemns nothing: a slow mesh
// keeps things in order, and a dropper does not.
func (l *Leg) ponged(number []byte) {
	switch {
	case !l.late() || !slices.Equal(number, []byte{l.pings}) || l.probe.end.Buffered() > 0:
	case l.probe.pings < overtakers:
		l.ping()
	default:
		l.condemn()
	}
}

// judge follows the probe. It reports whether its first bytes have just come back, and when to look again.
func (l *Leg) judge() (answered bool, next time.Duration) {
	p, now := l.probe, l.loop.Now()
	if p == nil || l.failed {
		return false, sched.Never
	}
	if p.end.Buffered() > 0 {
		back := make([]byte, p.end.Buffered())
		p.end.Read(back)
		if slices.Max(back) != 0 {
			l.condemn()
			return false, sched.Never
		}
		if answered = p.got < shortProbe && p.got+len(back) >= shortProbe; answered {
			l.answer = answer{at: now, trip: max(now-p.sent-p.end.Lagging(), 1)}
			l.rtt.Observe(now - p.sent)
		}
		p.got, p.moved, p.pings = p.got+len(back), now, 0
		if p.got >= p.size || p.got >= shortProbe && now >= p.sent+MaxSilence {
			p.end.Close()
			l.probe = nil
			return answered, sched.Never
		}
	}
	overdue := p.moved + l.timeout()
	if p.got >= shortProbe {
		overdue = p.silentSince() + l.timeout() + pageQueue
	}
	switch {
	case now < overdue:
		return answered, overdue
	case now >= overdue+MaxSilence:
		l.condemn()
	case !l.late():
		l.ping()
	}
	return answered, overdue + MaxSilence
}
