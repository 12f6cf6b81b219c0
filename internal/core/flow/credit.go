package flow

import "time"

const (
	// initialWindow is what a new flow may send over a link without credit. Up
	// to half of it, no credit frame is sent at all.
	initialWindow = 128 << 10
	// minWindow lets a whole record through; see MaxRecord.
	minWindow = 32 << 10
	maxWindow = 4 << 20
	// A window is this many times what the flow passed on in one round trip of
	// its link, so it opens within a few of them and shrinks behind a bottleneck.
	windowGain = 4
	// Credit cannot be taken back, so one flow is granted only this share of what the router may still carry.
	headroomShares = 16
	// ackSlack is added to the round trip, for batching and delayed frames.
	ackSlack = 10 * time.Millisecond
)

// receiving is the state for bytes that come in by a port from its link.
type receiving struct {
	allowed   int32 // credit that the friend has not used
	window    int32 // 0 until half the initial window is used
	passed    int32 // bytes passed on since periodAt
	ignored   bool  // nothing more is taken in
	periodAt  time.Duration
	periodLen time.Duration
}

func (s *Switch) received(p *port, data []byte) {
	if p.ignored {
		return
	}
	if len(data) > int(p.allowed) {
		s.abort(p)
		return
	}
	p.allowed -= int32(len(data))
	s.enqueue(p.other, data)
}

// drained notes that n bytes that came in by p have gone on their way.
func (s *Switch) drained(p *port, n int) {
	if p.ignored {
		return
	}
	s.measure(p, n)
	if p.window == 0 && p.allowed+int32(p.other.queue.Len()) > initialWindow/2 {
		return
	}
	if p.window == 0 {
		p.window = initialWindow
	}
	p.window = max(p.window, windowFor(int64(p.passed)))
	if s.Headroom > 0 {
		p.window = int32(min(int64(p.window), max(s.Headroom/headroomShares, initialWindow)))
	}
	if p.link.held > maxHeld/2 {
		p.window = minWindow
	}
	if p.grant() >= p.window/2 {
		s.signal(p)
	}
}

// measure counts bytes that were passed on, and fits an open window to them once in each round trip.
func (s *Switch) measure(p *port, n int) {
	now := s.Loop.Now()
	if elapsed := now - p.periodAt; elapsed >= p.periodLen {
		if p.window != 0 {
			p.window = windowFor(int64(p.passed) * int64(p.periodLen) / int64(max(elapsed, 1)))
		}
		p.passed, p.periodAt, p.periodLen = 0, now, ackSlack
		if p.link != nil {
			p.periodLen += s.Health(p.link.friend).RTT
		}
		if end := p.other.end; end != nil {
			p.periodLen += end.Lagging()
		}
	}
	p.passed = min(p.passed+int32(n), maxWindow)
}

// drainedLocally is drained for bytes that a local End wrote. A delay line
// behind it is like a link: it needs a window that grows with the rate.
func (s *Switch) drainedLocally(p *port, n int) {
	if to := p.other.end; to != nil && to.lag != nil {
		s.measure(p, n)
		p.window = max(p.window, windowFor(int64(p.passed)))
	}
	if e := p.end; e.blocked && e.Unsent() <= e.window()/2 {
		e.blocked = false
		s.Loop.Wake(e.task)
	}
}

func windowFor(perRoundTrip int64) int32 {
	return int32(min(max(windowGain*perRoundTrip, minWindow), maxWindow))
}

// grant returns the credit that would fill p's window.
func (p *port) grant() int32 { return p.window - p.allowed - int32(p.other.queue.Len()) }
