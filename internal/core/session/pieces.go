package session

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/shelf"
)

const (
	// A reader gives a piece this many of its timeouts, and one of a long answer, which links send behind pages, bulkTimeouts.
	pieceTimeouts, bulkTimeouts = 2, 6
	// heldCost is the least that a record is counted as while it waits.
	heldCost = 64
)

// pieces is what a reader's attachment has brought from its first open order on. If a piece does
// not come, the reader says so, drops the attachment and resumes.
type pieces struct {
	queue  []held
	bytes  int // that the queue is counted as
	orders int
	since  time.Duration // when the first in the queue became that
}

// held is a piece that is being fetched, or else a record behind one.
type held struct {
	fetch  *shelf.Fetch
	bulk   bool
	record []byte // or the piece's head. That waits too, so that any other holder can still give the whole answer
}

func (h *held) cost() int {
	if h.fetch != nil {
		return shelf.MaxPiece + len(h.record)
	}
	return heldCost + len(h.record)
}

// patience grows as the piece arrives, since the slow link may be on the way from every door.
func (h *held) patience(timeout time.Duration) time.Duration {
	timeouts := float64(pieceTimeouts)
	if h.bulk {
		timeouts = bulkTimeouts
	}
	return time.Duration(float64(timeout) * timeouts * (1 + 2*h.fetch.Share()))
}

func (s *Stream) keep(a *attachment, h held) error {
	p := &a.pieces
	if len(p.queue) == 0 {
		p.since = s.m.Loop.Now()
	}
	p.queue, p.bytes = append(p.queue, h), p.bytes+h.cost()
	s.hold(h.cost())
	if p.bytes > 2*maxUnread {
		return errRecord
	}
	return nil
}

// takeOrder starts to fetch a piece.
func (s *Stream) takeOrder(a *attachment, record []byte) error {
	var o orderRecord
	rest, ok := fixed.Cut(record, &o)
	if !ok || s.dialer == nil || int(o.Head) > len(rest) || a.pieces.orders >= maxOrders {
		return errRecord
	}
	// The piece may have come after the hello that resumed. Its holder then takes the order for done, and sends further ones.
	if end := a.arrived + uint64(o.Head) + uint64(o.Length); len(a.pieces.queue) == 0 && end <= s.received {
		a.arrived = end
		return nil
	}
	f := shelf.Get(o.Order, func(door channel.Peer, hello []byte) *channel.Channel {
		return s.m.AskShelf(s.link.Block, s.service, door, hello)
	})
	if f == nil {
		s.miss(a)
		return nil
	}
	f.End().Watch(&s.task)
	a.pieces.orders++
	return s.keep(a, held{fetch: f, bulk: o.Bulk, record: slices.Clone(rest[:o.Head])})
}

// inOrder takes data or an end, which wait for any piece before them.
func (s *Stream) inOrder(a *attachment, record []byte) error {
	if len(a.pieces.queue) > 0 {
		return s.keep(a, held{record: slices.Clone(record)})
	}
	return s.takeContent(a, record)
}

// takePieces takes in the pieces that have come, and what waited for them.
func (s *Stream) takePieces(a *attachment) (err error) {
	for p, now := &a.pieces, s.m.Loop.Now(); len(p.queue) > 0 && err == nil; p.since = now {
		first := p.queue[0]
		if first.fetch == nil {
			s.forgetPiece(p)
			err = s.takeContent(a, first.record)
			continue
		}
		piece, missed := first.fetch.Open()
		until := p.since + first.patience(s.m.timeout())
		switch {
		case piece != nil:
			s.forgetPiece(p)
			s.heard = now
			s.ackOwed, err = true, s.take(a, append(first.record, piece...))
		case missed == nil && now < until:
			s.m.Loop.By(&s.task, until)
			return nil
		default:
			s.miss(a)
		}
	}
	return err
}

func (s *Stream) miss(a *attachment) {
	a.channel.Send(s.ackRecord(recordMissed))
	s.drop(a)
}

func (s *Stream) forgetPiece(p *pieces) {
	first := p.queue[0]
	p.queue[0], p.queue, p.bytes = held{}, p.queue[1:], p.bytes-first.cost()
	s.hold(-first.cost())
	if first.fetch != nil {
		p.orders--
		first.fetch.End().Close()
	}
}
