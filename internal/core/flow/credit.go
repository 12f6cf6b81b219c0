package flow

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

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
	// ackSlack is added to the round trip, for batching and delayed frames.
	ackSlack = 10 * time.Millisecond

	// maxHeld bounds the bytes that one friend can have waiting here.
	maxHeld = 24 << 20
	// maxBacklog bounds the bytes that wait here from all friends together, and also
	// those that wait for all friends, which local Ends add to.
	maxBacklog = 32 << 20
	// A link with less than fewBytes does not make the router add up all the others.
	fewBytes = 256 << 10
	// maxPorts bounds the flows on one link.
	maxPorts = 1 << 17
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
	s.limitBytes(p.link, fromFriend, maxHeld)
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

// A direction picks the bytes that wait here from a link's friend, or those that wait for it.
type direction bool

const fromFriend, toFriend direction = true, false

func (d direction) total(l *link) int {
	if d == fromFriend {
		return l.held
	}
	return l.backlog
}

// side returns the port that queues those bytes of p's flow.
func (d direction) side(p *port) *port {
	if d == fromFriend {
		return p.other
	}
	return p
}

// limitBytes keeps a link that has grown within its limit, and the router within maxBacklog.
// The link with most pays for that, so that no friend's flood breaks the flows of a calm one.
func (s *Switch) limitBytes(grown *link, d direction, limit int) {
	if d.total(grown) < fewBytes {
		return
	}
	if d.total(grown) > limit {
		s.shedBytes(grown, d, limit*7/8)
	}
	sum, fullest := 0, grown
	for _, l := range s.links {
		if l == nil {
			continue
		}
		if sum += d.total(l); d.total(l) > d.total(fullest) {
			fullest = l
		}
	}
	if sum > maxBacklog {
		s.shedBytes(fullest, d, d.total(fullest)*7/8)
	}
}

// shedBytes brings a link's total down, by breaking the flows that add the most to it. Their sessions resume.
func (s *Switch) shedBytes(l *link, d direction, to int) {
	ports := l.sorted(func(p *port) bool { return d.side(p).queue.Len() > 0 })
	slices.SortStableFunc(ports, func(a, b *port) int { return cmp.Compare(d.side(b).queue.Len(), d.side(a).queue.Len()) })
	for _, p := range ports {
		if d.total(l) <= to {
			return
		}
		s.discard(d.side(p))
		s.abort(p)
	}
}

// shedFlows makes room on a full link at the cost of the doors with the most
// flows, so that a flood pushes out only itself. Among one door's, those that
// have rested longest go: they are spare legs, and not sessions.
func (s *Switch) shedFlows(l *link) {
	if s.Loop.Now() < l.nextShed {
		return
	}
	l.nextShed = s.Loop.Now() + 100*time.Millisecond
	ports := l.sorted(unclosed)
	slices.SortStableFunc(ports, func(a, b *port) int {
		return cmp.Compare(max(b.lastSent, b.other.lastSent), max(a.lastSent, a.other.lastSent))
	})
	seen := map[claim.Address]int{}
	place := make(map[*port]int, len(ports))
	for _, p := range ports {
		seen[p.flow.address]++
		place[p] = seen[p.flow.address]
	}
	slices.SortStableFunc(ports, func(a, b *port) int { return cmp.Compare(place[a], place[b]) })
	for _, p := range ports[min(len(ports), maxPorts*7/8):] {
		s.abort(p)
	}
}
