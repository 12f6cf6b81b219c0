package flow

import "time"

const (
	// Once a flow has waited this long the overload is lasting, and the newest go
	// first. Some are then quick, where all would have been late. Among those that are late already, the oldest still does.
	lastingWait = 5 * time.Second
	// The oldest has one turn in this many even so, or it would wait for as long as new ones came.
	oldestEvery = 4
	// maxPassed bounds the work of finding a flow's place.
	maxPassed = 32
)

// lane is a queue of ports of one size. Transfers are finished one by one: that
// ends most of them sooner than sharing would, and in an overload it ends some
// instead of none. So those that have begun come first, in the order that they began.
type lane struct {
	first, last *port
	turns       uint8 // counts the transfers that have begun
}

// place is where a port stands in its lane.
type place struct {
	prev, next *port
	since      time.Duration // when it began, or else when it became of this size
	begun      bool
	inLane     bool
	laneSize   Size
	lane       uint8
}

func (l *lane) add(p *port) {
	var before *port
	if p.begun {
		before = l.first
		for i := 0; i < maxPassed && before != nil && before.begun && before.since <= p.since; i++ {
			before = before.next
		}
	}
	p.next, p.prev, p.inLane = before, l.last, true
	if before == nil {
		l.last = p
	} else {
		p.prev, before.prev = before.prev, p
	}
	if p.prev == nil {
		l.first = p
	} else {
		p.prev.next = p
	}
}

func (l *lane) remove(p *port) {
	if p.prev == nil {
		l.first = p.next
	} else {
		p.prev.next = p.next
	}
	if p.next == nil {
		l.last = p.prev
	} else {
		p.next.prev = p.prev
	}
	p.prev, p.next, p.inLane = nil, nil, false
}

// choose returns the port that sends next.
func (l *lane) choose(now time.Duration) *port {
	p := l.first
	if p.begun {
		return p
	}
	// Requests are too short to need an order, and bulk may never finish. Both take turns.
	if p.laneSize != request && p.laneSize != bulk {
		l.turns++
		if now-p.since >= lastingWait && now-l.last.since < lastingWait && l.turns%oldestEvery != 0 {
			p = l.last
		}
		p.begun, p.since = true, now
	}
	l.remove(p)
	l.add(p)
	return p
}
