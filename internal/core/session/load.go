package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// What a visitor is taken to cost, in bytes.
const (
	stateCost    = 2 << 10   // a stream, and each of its attachments
	programCost  = 32 << 10  // goroutines and a socket; as much again behind a full queue
	datagramCost = 128 << 10 // buffers for the largest datagram, both ways

	// pageSize is the part of an answer that links send first.
	pageSize = 80 << 10

	// slowestRate is the least that counts as progress, in bytes a second.
	slowestRate = 4 << 10
	// A visitor earns this many bytes of buffer for each one that it takes.
	earnedGain = 4
)

// group is visitors that have one share of the pool between them.
type group struct {
	block, herald, entry claim.Address
	pass                 claim.Pass
}

// origin is all that a holder knows of where a reader comes from. One reader's hellos
// come by every herald, so its source tells it from others best. But a source is
// the reader's own word, so it can only narrow what the entrance allows.
type origin struct {
	entrance group // the block and the herald
	source   group // the block, the link's pass and the entry
}

func originOf(h *opened, block, herald claim.Address) origin {
	from := origin{group{block: block, herald: herald}, group{block: block, entry: h.Note.entry(), pass: h.Name.Pass}}
	if from.source.entry == (claim.Address{}) {
		return from.byEntrance()
	}
	return from
}

// byEntrance leaves out what the reader has said.
func (o origin) byEntrance() origin { return origin{o.entrance, o.entrance} }

func (v *visitor) idle() bool {
	return !v.waiting() && !v.pipe.closed && v.pipe.err == nil && !v.cramped && v.pipe.in.Len()+v.pipe.out.Len() <= leastBuffer
}

// downloads reports whether a visitor is amid a long answer. A program that reads one slowly takes it in large steps, and seems stalled between them.
func (v *visitor) downloads() bool { return v.pipe.err == nil && v.pipe.acked > pageSize && !v.idle() }

// load returns what a visitor takes of the pool.
func (v *visitor) load() load {
	if v.waiting() {
		return load{places: 1}
	}
	l := load{memory: v.memory()}
	switch {
	case v.pipe.err != nil:
	case v.pacer != nil, !v.pipe.attached() && v.m.Loop.Now() < v.resumesBy:
		l[backlog] = l[memory]
		if !v.begun && v.pipe.foreseen() <= pageSize {
			l[unbegun] = v.pipe.out.Len()
		}
	case v.reserved:
		l[backlog], l[unbegun] = pageSize, pageSize
	}
	return l
}

// memory estimates the bytes that a visitor takes, here and in the daemon.
func (v *visitor) memory() int {
	cost := stateCost + v.pipe.in.Len() + v.pipe.out.Len()
	for _, a := range v.pipe.attachments {
		cost += stateCost + a.channel.End.Unsent()
	}
	if !v.pipe.closed {
		cost += programCost
		if v.cramped || v.pipe.in.Len() > 0 {
			cost += programCost
		}
		if v.cramped {
			cost += max(0, 2*programCost-v.pipe.out.Len()) // held up by a window, it has its bytes in the program
		}
		if v.service.Kind == UDP {
			cost += datagramCost
		}
	}
	return cost
}

// lag is how far a visitor is behind slowestRate.
func (v *visitor) lag() time.Duration { return v.m.Loop.Now() - v.paidTo }

func (v *visitor) stalled() bool { return v.lag() >= freshFor }

// leftWaiting reports whether a visitor is owed its turn or some bytes, and its reader is still there to take them.
func (v *visitor) leftWaiting() bool {
	return v.stalled() && v.pipe.attached() && (v.queued() || v.pipe.written() > v.pipe.acked)
}

// moved credits a visitor with bytes that its reader or its program has taken.
// They are counted, so that a trickle does not pass for progress.
func (v *visitor) moved(n int) {
	if now := v.m.Loop.Now(); n > 0 {
		v.paidTo = min(now, max(v.paidTo, now-longestWait)+time.Duration(n)*time.Second/slowestRate)
	}
}

func (v *visitor) delivered(n int) {
	v.moved(n)
	if v.stalled() {
		v.earned = 0
	} else if v.pipe.acked > pageSize {
		v.earned = min(v.earned+earnedGain*n, maxUnread)
	}
}
