package flow

import (
	"encoding/binary"
	"math/bits"
	"time"

	"lanternwick.org/wick/internal/route"
)

// A flow's class is the first limit that it has not yet been served on a link:
// requests, pages, larger files, bulk. Lower classes go first, so a short
// transfer never waits behind a long one, and nobody has to declare a size.
var classLimits = [...]int32{5 << 10, 80 << 10, 1280 << 10}

const (
	bulk = len(classLimits)
	// A class lets those below it send one frame in this many.
	yieldEvery = 12
	// restTime is the silence after which a flow counts as new again.
	restTime = 5 * time.Second
)

// sending is the state for bytes that leave by a port over its link.
type sending struct {
	credit    int32
	served    int32
	lastSent  time.Duration
	next      *port // in its lane
	inLane    bool
	signalled bool
}

func (p *port) class() int {
	for class, limit := range classLimits {
		if p.served < limit {
			return class
		}
	}
	return bulk
}

func (p *port) sendable() bool {
	return p.link != nil && (p.start != nil || p.queue.Len() > 0 && p.credit > 0)
}

// scheduler decides what a link sends next.
type scheduler struct {
	signals  []*port // owed a credit or close frame
	classes  [bulk + 1]class
	nextShed time.Duration
}

// class has one lane for each friend that flows come from. Lanes take turns,
// so one friend's flood cannot crowd out another's flows.
type class struct {
	lanes  []lane
	filled uint64 // a bit for each lane that has a port
	turn   int
	streak int
}

type lane struct{ first, last *port }

func (c *class) push(p *port) {
	i := 0
	if from := p.other.link; from != nil {
		i = int(from.friend) + 1
	}
	for i >= len(c.lanes) {
		c.lanes = append(c.lanes, lane{})
	}
	if l := &c.lanes[i]; l.first == nil {
		l.first, l.last = p, p
	} else {
		l.last.next, l.last = p, p
	}
	c.filled |= 1 << i
	p.inLane = true
}

// advance gives the turn to the next lane, and returns its first port.
func (c *class) advance() *port {
	later := c.filled &^ (2<<c.turn - 1)
	if later == 0 {
		later = c.filled
	}
	c.turn = bits.TrailingZeros64(later)
	return c.lanes[c.turn].first
}

// pop removes the port that advance returned.
func (c *class) pop() {
	l := &c.lanes[c.turn]
	p := l.first
	l.first, p.next, p.inLane = p.next, nil, false
	if l.first == nil {
		l.last = nil
		c.filled &^= 1 << c.turn
	}
}

// nextClass returns the class whose turn it is, or -1.
func (s *scheduler) nextClass() int {
	chosen := -1
	for i := range s.classes {
		if s.classes[i].filled == 0 {
			continue
		}
		if chosen >= 0 {
			above := &s.classes[chosen]
			if above.streak++; above.streak < yieldEvery {
				break
			}
			above.streak = 0
		}
		chosen = i
	}
	return chosen
}

// schedule makes sure that whatever p faces hears of its bytes or its close.
func (s *Switch) schedule(p *port) {
	switch {
	case p.end != nil:
		s.Loop.Wake(p.end.task)
	case p.sendable():
		if !p.inLane {
			p.link.classes[p.class()].push(p)
			s.Wake(p.link.friend)
		}
	case p.link != nil && p.closed:
		s.signal(p)
	}
}

func (s *Switch) signal(p *port) {
	if !p.signalled {
		p.signalled = true
		p.link.signals = append(p.link.signals, p)
		s.Wake(p.link.friend)
	}
}

// Fill writes a friend's most urgent frames into buf, and returns their length.
func (s *Switch) Fill(friend route.Friend, buf []byte) int {
	l := s.link(friend)
	if l == nil {
		return 0
	}
	out := buf[:0:len(buf)]
	for cap(out)-len(out) > maxHeader {
		if len(l.signals) > 0 {
			out = s.appendSignal(l, out)
			continue
		}
		i := l.nextClass()
		if i < 0 {
			break
		}
		c := &l.classes[i]
		p := c.advance()
		if p.sendable() {
			out = s.appendData(p, out)
		}
		// Within a lane, transfers finish one by one. Only bulk takes turns,
		// as it may never finish.
		if !p.sendable() || p.class() != i || i == bulk {
			c.pop()
			if p.link != nil {
				s.schedule(p)
			}
		}
	}
	return len(out)
}

func (s *Switch) appendSignal(l *link, out []byte) []byte {
	p := l.signals[0]
	l.signals[0], l.signals, p.signalled = nil, l.signals[1:], false
	switch grant := p.grant(); {
	case p.link == nil:
	case p.closed && p.queue.Len() == 0:
		out = (&Frame{Kind: KindClose, Label: p.label}).Append(out)
		s.detach(p)
	case !p.ignored && grant > 0:
		p.allowed += grant
		out = (&Frame{Kind: KindCredit, Label: p.label, Credit: int(grant)}).Append(out)
	}
	return out
}

func (s *Switch) appendData(p *port, out []byte) []byte {
	if start := p.start; start != nil {
		p.start = nil
		return start.Append(out)
	}
	// The header is written with no data, which then goes straight from the queue.
	out = (&Frame{Kind: KindData, Label: p.label}).Append(out)
	room := out[len(out):cap(out)]
	n := p.queue.Read(room[:min(len(room), int(p.credit))])
	binary.BigEndian.PutUint16(out[len(out)-2:], uint16(n))
	p.credit -= int32(n)
	p.served = min(p.served+int32(n), classLimits[bulk-1])
	p.lastSent = s.Loop.Now()
	s.dequeued(p, n)
	return out[:len(out)+n]
}
