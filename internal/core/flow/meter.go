package flow

import (
	"time"

	"lanternwick.org/wick/internal/core/route"
)

// The sizes by which waits are counted apart. They play no part in scheduling.
const (
	requestBytes = 4 << 10
	pageBytes    = 80 << 10
)

// Wait sums up how long some flows have had to wait for a link.
type Wait struct {
	// Time runs for each flow that has bytes for the link and credit to send them.
	Time   time.Duration
	Frames uint64
}

// Waits counts flows, whoever began them, by the bytes that they have brought to the link so far.
type Waits struct{ Requests, Pages, Downloads Wait }

// band is a Wait that is still running.
type band struct {
	Wait
	waiting int
	since   time.Duration
}

func (b *band) advance(now time.Duration) {
	b.Time, b.since = b.Time+time.Duration(b.waiting)*(now-b.since), now
}

// meter is a link's bands.
type meter struct{ requests, pages, downloads band }

// metered is a port's part in its link's meter.
type metered struct {
	waitsIn *band // nil while it does not wait
	brought int32 // bytes, as far as pageBytes
}

// Waits returns the totals of a friend's link, since its tunnel last began afresh.
func (s *Switch) Waits(friend route.Friend) Waits {
	l := s.link(friend)
	if l == nil {
		return Waits{}
	}
	m := &l.meter
	for _, b := range [...]*band{&m.requests, &m.pages, &m.downloads} {
		b.advance(s.Loop.Now())
	}
	return Waits{m.requests.Wait, m.pages.Wait, m.downloads.Wait}
}

// clock follows any change to p's queue, credit or link, in which some bytes may have left.
func (s *Switch) clock(p *port, left int) {
	if left > 0 && p.waitsIn != nil {
		p.waitsIn.Frames++
		p.brought = min(p.brought+int32(left), pageBytes)
	}
	var b *band
	switch size := int(p.brought) + p.queue.Len(); {
	case p.link == nil || p.queue.Len() == 0 || p.credit <= 0:
	case size <= requestBytes:
		b = &p.link.meter.requests
	case size <= pageBytes:
		b = &p.link.meter.pages
	default:
		b = &p.link.meter.downloads
	}
	if b == p.waitsIn {
		return
	}
	if was := p.waitsIn; was != nil {
		was.advance(s.Loop.Now())
		was.waiting--
	}
	p.waitsIn = b
	if b != nil {
		b.advance(s.Loop.Now())
		b.waiting++
	}
}
