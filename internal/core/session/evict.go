package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
)

// An evicted stream's flow stays open for a while, so that the reset waits behind
// the bytes on their way. If the line is the reason for the stall, a reader that
// heard at once would start again at once, and its new first page would go ahead of others'.
const (
	partingTime = 30 * time.Second
	partingCost = 16 << 20 // counting those bytes, wherever they are
)

const (
	// lobbyCost is what an ordinary stream costs while it waits.
	lobbyCost = 12 << 10
	// Costs above heavy count the same: a fast download holds much, and acks come in bursts.
	heavy = 256 << 10
)

type parting struct {
	end   *flow.End
	until time.Duration
	cost  int
}

// part closes the flows of evicted streams that have had their time, or cost too much.
func (h *host) part() {
	cost := 0
	for _, p := range slices.Backward(h.parting) {
		if cost += p.cost + p.end.Buffered(); cost > partingCost || p.end.Closed() || h.loop.Now() >= p.until {
			p.end.Close()
		}
	}
	h.parting = slices.DeleteFunc(h.parting, func(p parting) bool { return p.end.Closed() })
	if len(h.parting) > 0 {
		h.loop.By(&h.task, h.parting[0].until)
	}
}

// evictStalled frees memory at the entrances that have more than their share,
// starting with the visitors that have held most for longest.
func (h *host) evictStalled() {
	var others []*Stream
	var shares tally
	safe := 0
	for _, s := range h.visitors {
		switch {
		case s.gone():
		case s.idle() && safe+s.cost() <= spared:
			safe, s.paidTo = safe+s.cost(), h.loop.Now()
		default:
			if s.admissible() && s.cost() <= lobbyCost {
				s.paidTo = h.loop.Now() // the wait is our doing
			}
			others = append(others, s)
			shares.add(s.entrance, s.cost())
		}
	}
	if safe+shares.total <= evictAbove {
		return
	}
	waste := func(s *Stream) int64 { return int64(min(s.cost(), heavy)) * s.lag().Milliseconds() }
	slices.SortStableFunc(others, func(a, b *Stream) int { return cmp.Compare(waste(b), waste(a)) })
	for _, s := range others {
		total := safe + shares.total
		// Those after one that still has grace are better visitors than it is.
		if total <= evictAbove || total <= memoryLimit && s.lag() < leastGrace {
			return
		}
		if shares.each[s.entrance] >= shares.total/len(shares.each) {
			shares.add(s.entrance, -s.cost())
			s.evict()
		}
	}
}

func (s *Stream) evict() {
	s.evicted = true
	s.stopReading()
	for _, a := range s.attachments {
		a.channel.Send(append(s.m.buffer(), recordReset))
		cost := 2*stateCost + int(a.sent-s.acked)
		s.m.host.parting = append(s.m.host.parting, parting{a.channel.End, s.m.Loop.Now() + partingTime, cost})
	}
	s.attachments = nil
	s.finish(ErrReset)
	s.m.Loop.Wake(&s.task)
}

// Evicted reports whether the holder has broken off this stream for want of
// memory. Its program must then let go of all that it keeps for it.
func (s *Stream) Evicted() bool { return s.evicted }
