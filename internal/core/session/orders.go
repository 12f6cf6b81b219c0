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
	for _, s := range p.visitors {
		v := s.visitor
		if v.holder.Shelves == nil || !s.attached() {
			continue
		}
		isPage, queued := s.foreseen() <= s.acked+pageSize, (v.pacer != nil || s.queued()) && now >= v.queuedAt+quiet/2
		// A page that has been stalled for long has probably lost its reader.
		stalled := v.pacer == nil && s.sent > s.acked && s.out.lent == 0 && s.stalled() && (!isPage || s.lag() < longestWait)
		if (queued || stalled) && all.add(s) == lateVisitors {
			s.m.openShelves(v.holder)
		}
		if open := p.shelves[v.holder]; stalled && isPage && pages.add(s) >= lateVisitors && open != nil && now >= open.pagesLateUntil {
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

// Shelvable says that after skip more bytes comes a body of n that is the same for every reader who asks by that name.
// Pieces are shared only between equal bodies of one name and service, so a wrong name costs only time.
func (s *Stream) Shelvable(name string, skip, n uint64) {
	v := s.visitor
	if v == nil || n == 0 || v.holder.Shelves == nil || v.from.source.entry == (claim.Address{}) { // a reader with no entry would show itself to a shelf
		return
	}
	if s.m.AlwaysShelve {
		s.m.openShelves(v.holder).pagesLateUntil = sched.Never
	}
	if v.shelving == nil {
		v.shelving = &shelving{}
	}
	if h := v.shelving; len(h.bodies) < maxOrders {
		answer := sha256.Sum256(append(fixed.Append(nil, &s.service), name...))
		h.bodies = append(h.bodies, body{answer: answer, start: s.written() + skip, end: s.written() + skip + min(n, 1<<40)})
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
func (s *Stream) takeMiss(ack []byte) error {
	err := s.takeAck(ack)
	if loan := s.out.firstLoan(); loan != nil {
		s.visitor.shelving.missed = loan.Door.Address
		loan.Miss()
	}
	return err
}

func (s *Stream) shelves() bool { return s.visitor != nil && s.visitor.shelving != nil }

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
func (s *Stream) sendOrders(a *attachment) uint64 {
	if !s.shelves() {
		return s.written()
	}
	h, now, flow := s.visitor.shelving, s.m.Loop.Now(), a.channel.End
	if a.sent < s.acked+uint64(s.out.behind) {
		s.recall()
		h.misses++
	}
	h.shelves = s.m.pool.shelves[s.visitor.holder]
	h.bodies = slices.DeleteFunc(h.bodies, func(b body) bool { return b.end <= s.acked })
	for {
		start, end, b := h.nextPiece(a.sent)
		switch {
		case b == nil || h.shelves == nil || h.misses >= mostMisses || s.visitor.holder.Shelves == nil || !s.visitor.holder.Shelves.Whole():
			return s.written()
		case start > a.sent+smallRecord:
			return min(start, s.written())
		case b.end-b.start <= pageSize && now >= h.pagesLateUntil && !s.m.pool.full(flow.Bundle(), h.PagesLent()):
			return min(end, s.written()) // a page that need not wait is quicker without
		case h.start != start || h.since == 0:
			h.start, h.since, h.id = start, now, shelf.ID{}
		}
		switch {
		case s.out.loans >= maxOrders || flow.Room() <= largeRecord:
			h.since = now
			return a.sent
		case end > s.written() && now < h.since+pieceWithin && !s.outEnded:
			s.m.Loop.By(&s.task, h.since+pieceWithin)
			return a.sent
		case end > s.written():
			return s.written()
		}
		want := s.want(a, b, start, end)
		h.count(b)
		h.FindDoors(want.By)
		if !h.Popular(b.counted) {
			return end
		}
		if !h.Has(want) { // its bytes cross the leg in the turn that the answer would have had
			flow.Expect(b.end - start)
			a.announced = 0
			if s.awaitsRoom(want.By, want.By != nil && want.By.Full(), 0) {
				return a.sent
			}
		}
		loan := h.Lend(want)
		if loan == nil {
			return end
		}
		s.sendOrder(a, start, loan)
	}
}

func (s *Stream) want(a *attachment, b *body, start, end uint64) *shelf.Want {
	h, size, bulk := s.visitor.shelving, int(end-start), b.end-b.start > pageSize
	if h.id == (shelf.ID{}) {
		sum := sha256.New()
		sum.Write(binary.BigEndian.AppendUint64(b.answer[:], start-b.start))
		for done := 0; done < size; {
			part := s.m.buffer()[:min(size-done, largeRecord)]
			done += s.out.Peek(part, int(start-s.acked)+done)
			sum.Write(part)
		}
		sum.Sum(h.id[:0])
	}
	padded := shelf.MaxPiece
	if start == b.start {
		padded = min(int(filledSize(uint64(size))), padded)
	}
	return &shelf.Want{
		ID: h.id, Padded: padded, Bulk: bulk, By: a.channel.End.Bundle(), Entry: s.visitor.from.source.entry, Missed: h.missed,
		Body: func() []byte {
			piece := make([]byte, size)
			s.out.Peek(piece, int(start-s.acked))
			return piece
		},
	}
}

func inOrderUnits(size uint64) uint64 { return (size + orderUnit - 1) / orderUnit * orderUnit }

// sendOrder sends the few bytes before a piece, and its order. They pass the answers that wait for the leg.
func (s *Stream) sendOrder(a *attachment, start uint64, loan *shelf.Loan) {
	v, head := s.visitor, int(start-a.sent)
	a.channel.End.Expect(0)
	record := fixed.Append(append(s.m.buffer(), recordOrder), &orderRecord{loan.Order, uint16(head)})
	record = record[:len(record)+s.out.Peek(record[len(record):][:head], int(a.sent-s.acked))]
	// Other pieces of the answer may go in full. Those before are padded here, and those after are filled up as if this one had too.
	size := a.answer + uint64(len(record)-1+recordOverhead)
	a.channel.Send(append(record, make([]byte, inOrderUnits(size)-size)...))
	a.answer = inOrderUnits(shelf.MaxPiece)
	s.lend(int(start-s.acked), loan)
	a.sent, a.announced, s.active = start+uint64(loan.Length), 0, s.m.Loop.Now()
	if a.sent >= s.answerEnd {
		a.answer = 0
	}
	v.shelving.neededAt = s.m.Loop.Now()
	s.goesAhead()
	if q := s.m.pool.pacers[a.channel.End.Bundle()]; q != nil {
		q.earn(v, int(loan.Length))
	}
}
