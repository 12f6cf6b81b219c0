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

func (p *pipe) keep(a *attachment, h held) error {
	q := &a.pieces
	if len(q.queue) == 0 {
		q.since = p.loop.Now()
	}
	q.queue, q.bytes = append(q.queue, h), q.bytes+h.cost()
	p.half.hold(h.cost())
	if q.bytes > 2*maxUnread {
		return errRecord
	}
	return nil
}

// takeOrder starts to fetch a piece.
func (p *pipe) takeOrder(a *attachment, record []byte, ask func(door channel.Peer, hello []byte) *channel.Channel) error {
	var o orderRecord
	rest, ok := fixed.Cut(record, &o)
	if !ok || int(o.Head) > len(rest) || a.pieces.orders >= maxOrders {
		return errRecord
	}
	// The piece may have come after the hello that resumed. Its holder then takes the order for done, and sends further ones.
	if end := a.arrived + uint64(o.Head) + uint64(o.Length); len(a.pieces.queue) == 0 && end <= p.received {
		a.arrived = end
		return nil
	}
	f := shelf.Get(o.Order, ask)
	if f == nil {
		p.miss(a)
		return nil
	}
	f.End().Watch(&p.task)
	a.pieces.orders++
	return p.keep(a, held{fetch: f, bulk: o.Bulk, record: slices.Clone(rest[:o.Head])})
}

// keepBehindPiece takes data or an end, which wait for the piece before them.
func (p *pipe) keepBehindPiece(a *attachment, record []byte) error {
	return p.keep(a, held{record: slices.Clone(record)})
}

// takePieces takes in the pieces that have come, and what waited for them.
func (p *pipe) takePieces(a *attachment, timeout func() time.Duration) (err error) {
	for q, now := &a.pieces, p.loop.Now(); len(q.queue) > 0 && err == nil; q.since = now {
		first := q.queue[0]
		if first.fetch == nil {
			p.forgetPiece(q)
			err = p.takeContent(a, first.record)
			continue
		}
		piece, missed := first.fetch.Open()
		until := q.since + first.patience(timeout())
		switch {
		case piece != nil:
			p.forgetPiece(q)
			p.heard = now
			p.ackOwed, err = true, p.take(a, append(first.record, piece...))
		case missed == nil && now < until:
			p.wakeBy(until)
			return nil
		default:
			p.miss(a)
		}
	}
	return err
}

func (p *pipe) miss(a *attachment) {
	a.channel.Send(p.ackRecord(recordMissed))
	p.drop(a)
}

func (p *pipe) forgetPiece(q *pieces) {
	first := q.queue[0]
	q.queue[0], q.queue, q.bytes = held{}, q.queue[1:], q.bytes-first.cost()
	p.half.hold(-first.cost())
	if first.fetch != nil {
		q.orders--
		first.fetch.End().Close()
	}
}
