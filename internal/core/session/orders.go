package session

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/shelf"
)

// A holder whose answers are late sends orders for shelves in place of their pieces. See journal/shelves.md.
const (
	// A block's shelves open once this many of its visitors are late, which takes two readers, or an entry by which more keep coming.
	lateVisitors = readersShare + 2
	// While pages are late wherever they wait, all go by shelves. That lasts leastSpell, and twice as long each time that it was not enough.
	leastSpell = 5 * time.Second
	// So many of one stream's orders are outstanding at most.
	maxOrders = 16
	// After so many misses in a row, a stream is sent in full.
	mostMisses = 2
	// pieceWithin is how long the start of a piece waits for its program to write the rest.
	pieceWithin = 100 * time.Millisecond
	// A head and its order take a multiple of this on the flow.
	orderUnit = 320
)

// shelves is one block's use of them.
type shelves struct {
	*shelf.Set
	neededAt       time.Duration
	spell          time.Duration
	pagesLateUntil time.Duration
}

// shelving is a visitor's part in that.
type shelving struct {
	*shelves // nil while they are closed
	bodies   []body
	misses   int           // in a row
	missed   claim.Address // the door of the last

	// The next piece.
	start uint64
	since time.Duration
	id    shelf.ID // zero until it is whole
}

// body is a stretch of a stream that may go by shelves.
type body struct {
	answer     [sha256.Size]byte
	start, end uint64
	counted    shelf.ID // the piece that it was counted by
}

// noteLate opens the shelves of blocks whose visitors are late, and forgets those that have not been needed.
func (p *pool) noteLate() {
	now := p.loop.Now()
	all, pages := crowdCount{spell: lateAfter}, crowdCount{}
	for _, v := range p.visitors {
		if v.holder.Shelves == nil || !v.pipe.attached() {
			continue
		}
		isPage, queued := v.pipe.foreseen() <= v.pipe.acked+pageSize, (v.pacer != nil || v.queued()) && now >= v.queuedAt+quiet/2
		// A page that has been stalled for long has probably lost its reader.
		stalled := v.pacer == nil && v.pipe.sent > v.pipe.acked && v.pipe.out.lent == 0 && v.stalled() && (!isPage || v.lag() < longestWait)
		if (queued || stalled) && all.add(v) == lateVisitors {
			v.m.openShelves(v.holder)
		}
		if open := p.shelves[v.holder]; stalled && isPage && pages.add(v) >= lateVisitors && open != nil && now >= open.pagesLateUntil {
			if now >= open.pagesLateUntil+confirmWait {
				open.spell = 0
			}
			open.spell = min(max(2*open.spell, leastSpell), shelf.Life)
			open.pagesLateUntil = now + open.spell
		}
	}
	maps.DeleteFunc(p.shelves, func(_ *Holder, open *shelves) bool { return now >= open.neededAt+shelf.Life })
}

func (m *Manager) openShelves(holder *Holder) *shelves {
	if m.pool.shelves[holder] == nil {
		m.pool.shelves[holder] = &shelves{Set: shelf.NewSet(&m.common, *holder.Shelves)}
	}
	open := m.pool.shelves[holder]
	open.neededAt = m.Loop.Now()
	return open
}

func (v *visitor) shelvable(name string, skip, n uint64) {
	if n == 0 || v.holder.Shelves == nil || v.from.source.entry == (claim.Address{}) { // a reader with no entry would show itself to a shelf
		return
	}
	if v.m.AlwaysShelve {
		v.m.openShelves(v.holder).pagesLateUntil = sched.Never
	}
	if v.shelving == nil {
		v.shelving = &shelving{}
	}
	if h := v.shelving; len(h.bodies) < maxOrders {
		answer := sha256.Sum256(append(fixed.Append(nil, &v.service), name...))
		h.bodies = append(h.bodies, body{answer: answer, start: v.pipe.written() + skip, end: v.pipe.written() + skip + min(n, 1<<40)})
	}
}

// count counts a body once, by its bytes.
func (h *shelving) count(b *body) {
	if b.counted == (shelf.ID{}) {
		b.counted = h.id
		h.Count(h.id)
	}
}

// takeMiss hears that a reader has given up on a piece. A flow that merely breaks says nothing against a door.
func (v *visitor) takeMiss(ack []byte) error {
	err := v.pipe.takeAck(ack)
	if loan := v.pipe.out.firstLoan(); loan != nil {
		v.shelving.missed = loan.Door.Address
		loan.Miss()
	}
	return err
}

func (v *visitor) shelves() bool { return v.shelving != nil }

// nextPiece returns the first piece that starts at or after an offset, and its body.
func (h *shelving) nextPiece(offset uint64) (start, end uint64, of *body) {
	for i := range h.bodies {
		b := &h.bodies[i]
		start = b.start + (max(offset, b.start)-b.start+shelf.MaxPiece-1)/shelf.MaxPiece*shelf.MaxPiece
		if start < b.end {
			return start, min(start+shelf.MaxPiece, b.end), b
		}
	}
	return 0, 0, nil
}

// sendOrders sends as many as are due, and returns the offset up to which the stream's bytes are to go in full.
func (v *visitor) sendOrders(a *attachment) uint64 {
	if !v.shelves() {
		return v.pipe.written()
	}
	h, now, flow := v.shelving, v.m.Loop.Now(), a.channel.End
	if a.sent < v.pipe.acked+uint64(v.pipe.out.behind) {
		v.pipe.recall()
		h.misses++
	}
	h.shelves = v.m.pool.shelves[v.holder]
	h.bodies = slices.DeleteFunc(h.bodies, func(b body) bool { return b.end <= v.pipe.acked })
	for {
		start, end, b := h.nextPiece(a.sent)
		switch {
		case b == nil || h.shelves == nil || h.misses >= mostMisses || v.holder.Shelves == nil || !v.holder.Shelves.Whole():
			return v.pipe.written()
		case start > a.sent+smallRecord:
			return min(start, v.pipe.written())
		case b.end-b.start <= pageSize && now >= h.pagesLateUntil && !v.m.pool.full(flow.Bundle(), h.PagesLent()):
			return min(end, v.pipe.written()) // a page that need not wait is quicker without
		case h.start != start || h.since == 0:
			h.start, h.since, h.id = start, now, shelf.ID{}
		}
		switch {
		case v.pipe.out.loans >= maxOrders || flow.Room() <= largeRecord:
			h.since = now
			return a.sent
		case end > v.pipe.written() && now < h.since+pieceWithin && !v.pipe.outEnded:
			v.pipe.wakeBy(h.since + pieceWithin)
			return a.sent
		case end > v.pipe.written():
			return v.pipe.written()
		}
		want := v.want(a, b, start, end)
		h.count(b)
		h.FindDoors(want.By)
		if !h.Popular(b.counted) {
			return end
		}
		if !h.Has(want) { // its bytes cross the leg in the turn that the answer would have had
			v.pipe.announcePiece(a, b.end-start)
			if v.awaitsRoom(want.By, want.By != nil && want.By.Full(), 0) {
				return a.sent
			}
		}
		loan := h.Lend(want)
		if loan == nil {
			return end
		}
		v.sendOrder(a, start, loan)
	}
}

func (v *visitor) want(a *attachment, b *body, start, end uint64) *shelf.Want {
	h, size, bulk := v.shelving, int(end-start), b.end-b.start > pageSize
	if h.id == (shelf.ID{}) {
		sum := sha256.New()
		sum.Write(binary.BigEndian.AppendUint64(b.answer[:], start-b.start))
		for done := 0; done < size; {
			part := v.m.buffer()[:min(size-done, largeRecord)]
			done += v.pipe.out.Peek(part, int(start-v.pipe.acked)+done)
			sum.Write(part)
		}
		sum.Sum(h.id[:0])
	}
	padded := shelf.MaxPiece
	if start == b.start {
		padded = min(int(filledSize(uint64(size))), padded)
	}
	return &shelf.Want{
		ID: h.id, Padded: padded, Bulk: bulk, By: a.channel.End.Bundle(), Entry: v.from.source.entry, Missed: h.missed,
		Body: func() []byte {
			piece := make([]byte, size)
			v.pipe.out.Peek(piece, int(start-v.pipe.acked))
			return piece
		},
	}
}

func inOrderUnits(size uint64) uint64 { return (size + orderUnit - 1) / orderUnit * orderUnit }

// sendOrder passes the answers that wait for the leg.
func (v *visitor) sendOrder(a *attachment, start uint64, loan *shelf.Loan) {
	v.pipe.sendOrder(a, start, loan)
	v.shelving.neededAt = v.m.Loop.Now()
	v.goesAhead()
	if q := v.m.pool.pacers[a.channel.End.Bundle()]; q != nil {
		q.earn(v, int(loan.Length))
	}
}

// announcePiece tells a flow to expect n bytes, until the pipe next announces its own.
func (*pipe) announcePiece(a *attachment, n uint64) {
	a.channel.End.Expect(n)
	a.announced = 0
}

// sendOrder sends the few bytes before a piece, and its order in place of the piece.
func (p *pipe) sendOrder(a *attachment, start uint64, loan *shelf.Loan) {
	head := int(start - a.sent)
	a.channel.End.Expect(0)
	record := fixed.Append(append(p.scratch.buffer(), recordOrder), &orderRecord{loan.Order, uint16(head)})
	record = record[:len(record)+p.out.Peek(record[len(record):][:head], int(a.sent-p.acked))]
	// Other pieces of the answer may go in full. Those before are padded here, and those after are filled up as if this one had too.
	size := a.answer + uint64(len(record)-1+recordOverhead)
	a.channel.Send(append(record, make([]byte, inOrderUnits(size)-size)...))
	a.answer = inOrderUnits(shelf.MaxPiece)
	p.lend(int(start-p.acked), loan)
	a.sent, a.announced, p.active = start+uint64(loan.Length), 0, p.loop.Now()
	if a.sent >= p.answerEnd {
		a.answer = 0
	}
}
