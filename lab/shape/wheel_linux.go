package shape

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const wheelSlots = 1024

type packet struct {
	line *liveLine
	next *packet // on its line
	due  time.Duration
	size int
	data [MaxDatagram]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

func newPacket(line *liveLine, due time.Duration, data []byte) *packet {
	p := packets.Get().(*packet)
	p.line, p.next, p.due, p.size = line, nil, due, copy(p.data[:], data)
	return p
}

// wheel holds packets until their time. Each line with packets under way is in one slot.
type wheel struct {
	tick     time.Duration
	slots    [wheelSlots][]*liveLine
	nextTick int64 // the first whose slot has not been emptied
	turning  []*liveLine
}

func (w *wheel) add(p *packet) {
	line := p.line
	if line.first == nil {
		line.first = p
		w.place(line, p.due)
	} else {
		// A new estimate of another machine's clock must not reorder a line.
		p.due, line.last.next = max(p.due, line.last.due), p
	}
	line.last = p
}

func (w *wheel) place(line *liveLine, at time.Duration) {
	slot := &w.slots[max(int64((at+w.tick-1)/w.tick), w.nextTick)%wheelSlots]
	*slot = append(*slot, line)
}

// nextTurn is when some packet may next be due, or the limit if that is earlier.
func (w *wheel) nextTurn(limit time.Duration) time.Duration {
	for t := w.nextTick; time.Duration(t)*w.tick < limit; t++ {
		if len(w.slots[t%wheelSlots]) > 0 {
			return time.Duration(t) * w.tick
		}
	}
	return limit
}

// turn releases the packets that are due. Those for one router come together, so that it wakes once.
func (w *wheel) turn(now time.Duration, release func(*packet)) {
	w.turning = w.turning[:0]
	for ; time.Duration(w.nextTick)*w.tick <= now; w.nextTick++ {
		slot := &w.slots[w.nextTick%wheelSlots]
		w.turning, *slot = append(w.turning, *slot...), (*slot)[:0]
	}
	slices.SortFunc(w.turning, func(a, b *liveLine) int { return cmp.Compare(a.to, b.to) })
	for _, line := range w.turning {
		for p := line.first; p != nil && p.due <= now; p = line.first {
			line.first = p.next
			release(p)
		}
		if line.first != nil {
			w.place(line, line.first.due)
		}
	}
}
