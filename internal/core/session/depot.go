package session

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/fixed"
)

// A holder whose guard has a piece of an answer sends an order in its place. See journal/depot.md.
const (
	// So many of one stream's bodies are followed at most.
	maxBodies = 16
	// After so many flows in a row have broken with orders out, those bytes are sent in full.
	mostMisses = 2
	// pieceWithin is how long the start of a piece waits for a program to write the rest.
	pieceWithin = 250 * time.Millisecond
	// An ordered byte stays in the outbox until it is acknowledged, and no flow holds orders back. These bound them.
	leastOrdered, mostOrdered = 3 * depot.PieceSize, 2 << 20
)

var noticeSize = uint64(recordOverhead + binary.Size(depot.Notice{}))

// ordering is a visitor's use of the depot.
type ordering struct {
	bodies []body

	by     *attachment // that had the last order
	upTo   uint64      // the end of the furthest piece that was ordered
	misses int         // since a byte beyond missed was acknowledged
	missed uint64      // upTo at the last miss

	awaited  uint64 // the end of the piece that its program has yet to write
	since    time.Duration
	lacking  uint64 // the end of the piece that the guard last lacked
	lackedAt time.Duration
}

// body is a stretch of a stream that may be a document.
type body struct{ start, end uint64 }

// Body says that after skip more bytes comes a body of n that other readers may get too.
// A piece of it comes from the depot only if the depot has those very bytes, so a wrong word costs only time.
func (s *Stream) Body(skip, n uint64) {
	v := s.visitor
	if v == nil || v.holder.Stock == nil || n == 0 || n > depot.MaxDocument {
		return
	}
	if v.ordering == nil {
		v.ordering = &ordering{}
	}
	if o := v.ordering; len(o.bodies) < maxBodies {
		o.bodies = append(o.bodies, body{v.pipe.written() + skip, v.pipe.written() + skip + n})
	}
}

// nextPiece returns the first piece that starts at or after an offset, and its body.
func (o *ordering) nextPiece(offset uint64) (start, end uint64, of body, found bool) {
	for _, b := range o.bodies {
		start = b.start + (max(offset, b.start)-b.start+depot.PieceSize-1)/depot.PieceSize*depot.PieceSize
		if start < b.end {
			return start, min(start+depot.PieceSize, b.end), b, true
		}
	}
	return 0, 0, body{}, false
}

// review forgets what has arrived, and counts a miss if the reader has resumed before an ordered byte.
func (o *ordering) review(p *pipe, a *attachment) {
	o.bodies = slices.DeleteFunc(o.bodies, func(b body) bool { return b.end <= p.acked })
	if p.acked >= o.missed {
		o.misses = 0
	}
	if o.by != nil && o.by != a && a.sent < o.upTo {
		if o.misses == 0 {
			o.missed = min(o.upTo, a.sent+depot.PieceSize)
		}
		o.by, o.misses = nil, o.misses+1
	}
}

// sendOrders sends as many as are due, and returns the offset up to which the stream's bytes are to go in full.
func (v *visitor) sendOrders(a *attachment) uint64 {
	o, p, stock := v.ordering, v.pipe, v.holder.Stock
	if o == nil {
		return p.written()
	}
	o.review(p, a)
	for {
		start, end, b, found := o.nextPiece(a.sent)
		switch left, _ := v.stock(); {
		case !found || stock == nil || o.misses >= mostMisses:
			return p.written()
		case !stock.MayHave(a.channel.End.Bundle(), int(b.end-b.start)):
			return min(b.end, p.written())
		case start > a.sent+smallRecord:
			return min(start, p.written())
		case a.sent >= p.acked+uint64(min(max(left/16, leastOrdered), mostOrdered)), a.channel.End.Room() <= largeRecord:
			return a.sent
		case end > p.written() && v.awaitsPiece(end):
			return a.sent
		case end > p.written(), !v.sendOrder(a, start, end, b):
			return min(end, p.written())
		}
	}
}

// awaitsPiece reports whether to wait for the program to write a piece's end. One that has no room gets some with the next ack.
func (v *visitor) awaitsPiece(end uint64) bool {
	o, p, now := v.ordering, v.pipe, v.m.Loop.Now()
	if o.awaited != end {
		o.awaited, o.since = end, now
	}
	until := o.since + pieceWithin
	if v.cramped && p.sent > p.acked {
		until = o.since + freshFor
	}
	if p.outEnded || now >= until {
		return false
	}
	p.wakeBy(until)
	return true
}

// sendOrder sends the few bytes before a piece, and an order in place of the piece. It reports whether the guard has that.
func (v *visitor) sendOrder(a *attachment, start, end uint64, b body) bool {
	o, p, now := v.ordering, v.pipe, v.m.Loop.Now()
	if o.lacking == end && now < o.lackedAt+reviewGap { // an answer that awaits its turn is run often
		return false
	}
	if v.m.piece == nil {
		v.m.piece = new([depot.PieceSize]byte)
	}
	piece := v.m.piece[:end-start]
	p.out.Peek(piece, int(start-p.acked))
	notice, order, found := v.holder.Stock.Find(depot.Piece{Size: int(b.end - b.start), Index: int((start - b.start) / depot.PieceSize), Bytes: piece})
	records := uint64(depot.OnFlow(len(piece)))
	taken := a.answer + noticeSize + start - a.sent + records
	rest, last := inRecords(b.end-end), end == p.answerEnd
	if end <= p.answerEnd {
		whole := p.filledTo(a)
		rest = whole - min(taken, whole)
		found = found && (!last || whole == taken || whole >= taken+depot.LeastFiller && rest <= depot.MaxFiller)
	}
	if !found {
		o.lacking, o.lackedAt = end, now
		return false
	}
	if last {
		notice.Filler, taken = uint32(rest), 0
	}
	_, _ = v.m.Source.Read(notice.Mask[:])
	order.Mask, order.Filler, order.Rest = notice.Mask, notice.Filler, uint32(records+rest)

	record := fixed.Append(append(p.scratch.buffer(), recordNotice), &notice)
	a.channel.End.Expect(0) // so few bytes pass the answers that wait for the leg
	a.channel.Send(record[:len(record)+p.out.Peek(record[len(record):][:start-a.sent], int(a.sent-p.acked))])
	order.Send(a.channel.End)
	a.sent, a.announced, a.answer, p.sent, p.active = end, 0, taken, max(p.sent, end), now
	o.by, o.upTo = a, max(o.upTo, end)
	v.goesAhead()
	if q := v.m.pool.pacers[a.channel.End.Bundle()]; q != nil {
		q.earn(v, len(piece))
	}
	return true
}

// filledTo returns what the answer under way would take on a flow if the rest of it went in full. With orders it takes just as much.
func (p *pipe) filledTo(a *attachment) uint64 {
	if a.filledFor != p.answerEnd {
		size := a.answer
		for at := a.sent; at < p.answerEnd; size += recordOverhead {
			n := min(uint64(a.recordSize(at, p.answerEnd)), p.answerEnd-at)
			at, size = at+n, size+n
		}
		a.filledFor, a.filled = p.answerEnd, filledSize(size)
	}
	return a.filled
}
