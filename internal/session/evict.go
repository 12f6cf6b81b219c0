package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/flow"
)

// An evicted stream's flow stays open for a while, so that the reset waits behind
// the bytes on their way. If the line is the reason for the stall, a reader that
// heard at once would start again at once, and its new first page would go ahead of others'.
const (
	partingTime = 30 * time.Second
	partingCost = 8 << 20
)

type parting struct {
	end   *flow.End
	until time.Duration
}

// part closes the flows of evicted streams that have had their time, or cost too much.
func (h *host) part() {
	cost := 0
	for _, p := range slices.Backward(h.parting) {
		if cost += 2*stateCost + p.end.Unsent() + p.end.Buffered(); cost > partingCost || p.end.Closed() || h.loop.Now() >= p.until {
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
			others = append(others, s)
			shares.add(s.entrance, s.cost())
		}
	}
	if safe+shares.total <= evictAbove {
		return
	}
	waste := func(s *Stream) int64 { return int64(s.cost()) * s.lag().Milliseconds() }
	slices.SortStableFunc(others, func(a, b *Stream) int { return cmp.Compare(waste(b), waste(a)) })
	for _, s := range others {
		total := safe + shares.total
		if total <= evictAbove {
			return
		}
		if (s.lag() >= leastGrace || total > memoryLimit) && shares.each[s.entrance] >= shares.total/len(shares.each) {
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
		s.m.host.parting = append(s.m.host.parting, parting{a.channel.End, s.m.Loop.Now() + partingTime})
	}
	s.attachments = nil
	s.finish(ErrReset)
	s.m.Loop.Wake(&s.task)
}

// Evicted reports whether the holder has broken off this stream for want of
// memory. Its program must then let go of all that it keeps for it.
func (s *Stream) Evicted() bool { return s.evicted }
