package leg

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	shortProbe = headerUnit // as long as a request
	// PageSize is the length of a probe or a control that stands for a page.
	PageSize  = 56 << 10
	pageEvery = MaxSilence / 2
	// A page may stand in a queue for this long between two pieces of its trickle.
	pageQueue = 1500 * time.Millisecond
	// No ping overtakes this much of a page. So sessions that get no further, as when they are being cut off too, do not keep a probe from being late.
	pageStart = 2560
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
	end       *flow.End // nil until the door has lent it
	size, got int
	sent      time.Duration
	moved     time.Duration // when it was sent, or more of it came back
	queuedAt  time.Duration // when a session last got further since then
	passedAt  time.Duration // when one did that was past its start
	pings     int           // sent after it since then; 0 unless it is late
}

// carried notes that so many bytes of a session have arrived.
func (l *Leg) carried(total int) {
	p, now := l.probe, l.loop.Now()
	l.carriedAt = now
	if p == nil || total <= p.got || now > p.moved+longestExcuse {
		return
	}
	p.queuedAt = now
	if total <= pageStart {
		return
	}
	p.passedAt = now
	if l.stalled() { // pings overtake any page that waits
		p.pings = 0
		l.loop.Wake(l.task)
	}
}

func (p *probe) readable() bool { return p.end != nil && p.end.Buffered() > 0 }

// silentSince returns since when nothing has excused the probe.
func (p *probe) silentSince() time.Duration { return max(p.moved, p.queuedAt) }

// answer is the last time that a probe came back.
type answer struct {
	at, trip time.Duration // trip leaves out the padding
}

// Counts are the tests that a router has made of legs at either end, and of its doors and friends.
type Counts struct{ Probes, Condemned, Controls uint64 }

// Probe tests the leg, unless a test is under way or has just been passed.
func (l *Leg) Probe() {
	if l.answer.at == 0 || l.loop.Now() >= l.answer.at+max(leastTimeout, 4*l.answer.trip) {
		l.start()
	}
}

// ProbePage tests whether the leg carries a whole page. Call it when a session was answered and then fell silent.
func (l *Leg) ProbePage() {
	allowed := l.pages.Take(l.loop.Now(), pageEvery, 1)
	if allowed {
		l.pageDue = true
		l.start()
	}
}

// start begins a probe, unless one is under way.
func (l *Leg) start() {
	if l.probe != nil || l.closed() {
		return
	}
	l.counts.Probes++
	l.probe = &probe{size: shortProbe, moved: l.loop.Now()}
	if l.pageDue {
		l.probe.size = PageSize
	}
	// A router on the way sees which end has started a branch, so a page goes on one that starts as sessions do.
	if l.pageDue && l.visited {
		l.send(opLend, nil)
		l.loop.Wake(l.task)
	} else {
		l.probeOn(l.branch(branchProbe, nil))
	}
	l.pageDue = false
}

func (l *Leg) probeOn(end *flow.End) {
	p := l.probe
	if p == nil || p.end != nil || l.closed() {
		end.Close()
		return
	}
	p.end, p.sent, p.moved, p.pings = end, l.loop.Now(), l.loop.Now(), 0
	end.Write(make([]byte, p.size))
	end.Watch(l.task)
}

// Echo sends back all that comes on a flow.
func Echo(loop *sched.Loop, end *flow.End) {
	task, expires := &sched.Task{}, loop.Now()+4*MaxSilence
	task.Run = func() {
		end.Pass(end)
		loop.At(task, expires)
		if end.Closed() || loop.Now() >= expires {
			end.Close()
			loop.At(task, sched.Never)
		}
	}
	end.Watch(task)
}

// ReadEcho takes what has come back of some zeros, and reports whether that is all zeros still.
func ReadEcho(end *flow.End) (n int, sound bool) {
	back := make([]byte, end.Buffered())
	n = end.Read(back)
	return n, n == 0 || slices.Max(back) == 0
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
	case !l.late() || !slices.Equal(number, []byte{l.pings}) || l.probe.readable():
	case l.probe.pings < overtakers:
		l.ping()
	case l.probe.got == 0 && l.probe.queuedAt > l.probe.moved: // a full link starts the newest flow first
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
	if p.readable() {
		n, sound := ReadEcho(p.end)
		if !sound {
			l.condemn()
			return false, sched.Never
		}
		answered = p.got < shortProbe && p.got+n >= shortProbe
		if answered {
			l.answer = answer{at: now, trip: max(now-p.sent-p.end.Lagging(), 1)}
			l.rtt.Observe(now - p.sent)
		}
		p.got, p.moved, p.pings = p.got+n, now, 0
		if p.got >= p.size || p.got >= shortProbe && now >= p.sent+MaxSilence {
			p.end.Close()
			l.probe = nil
			if l.pageDue {
				l.start()
			}
			return answered, sched.Never
		}
	}
	overdue := p.moved + l.timeout()
	if p.got >= shortProbe {
		overdue = max(p.moved, p.passedAt) + l.timeout() + pageQueue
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
