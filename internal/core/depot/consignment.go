package depot

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door that refuses or fails is asked again after leastRetry, which doubles.
	leastRetry, mostRetry = 250 * time.Millisecond, 5 * time.Minute
	// A door that loses all again and again is not sent more than this in a day.
	mostADay = 4 * MaxRoom
	// The first bytes of a round go as pages do, or a crowd's pages would keep them from ever leaving.
	// The rest are in no hurry, and go as downloads of at least leastUnhurried.
	hurried, leastUnhurried = 4 << 20, 1 << 20
)

// Leg is a holder's leg to its guard, or a guard's to a herald.
type Leg interface {
	// Keep starts a branch to the Store of the door at the other end.
	Keep(header []byte) *flow.End
	// Bundle returns that of the leg's visits, or nil.
	Bundle() *flow.Bundle
}

// A parcel is a sealed piece. Its records are left out if the door has them.
type parcel struct {
	first    hash
	cost     int
	document int // its size, or 0 if that is not known
	sealed   []byte
}

// parcels are those of one round, in their order.
type parcels interface {
	// next never waits. It returns nil if there is no parcel just now, or no more.
	next() (p *parcel, ended bool)
	// end is told whether the round has been finished, or was broken off.
	end(finished bool)
}

// consignment keeps at a door the first parcels of each round that fit there, and nothing else.
type consignment struct {
	loop               *sched.Loop
	name               [32]byte                    // gives the account at each door
	target             func() (claim.Address, Leg) // the leg is nil while there is none
	block              Block                       // zeros at a herald
	begin              func() parcels
	mostRoom, mostPuts int

	door    claim.Address
	account account
	leg     Leg
	line    *flow.End
	listing map[slot]int // nil unless the door is telling what it has
	room    int          // -1 until the line has told it
	has     map[slot]int // the costs of the pieces that the door is believed to have

	due      bool // a round is
	round    *round
	failures int
	retryAt  time.Duration
	sent     int // since dayAt
	dayAt    time.Duration
	closed   bool
	task     sched.Task
}

// round is the progress of some parcels.
type round struct {
	parcels
	slots   map[slot]bool
	cost    int // of those
	used    int // of the door's room
	sent    int
	puts    []*sending
	ended   bool
	skipped bool // a piece has found its room taken by unwanted ones
}

type sending struct {
	listed
	end *flow.End
}

func (s *consignment) start() {
	s.task.Run = s.run
	s.Review()
}

// Review says that the door or its leg may have changed.
func (s *consignment) Review() { s.loop.Wake(&s.task) }

// Renew says that the documents may have changed.
func (s *consignment) Renew() {
	s.due = true
	s.Review()
}

// Close has the door drop all, if it can be told.
func (s *consignment) Close() {
	if s.line != nil {
		s.line.WriteRecord(nil)
	}
	s.hangUp()
	s.closed, s.leg = true, nil
	s.loop.At(&s.task, sched.Never)
}

// Bytes returns how much the door has.
func (s *consignment) Bytes() (n int) {
	for _, cost := range s.has {
		n += cost
	}
	return n
}

// Refused reports whether the door has several times in a row not taken what it was offered.
func (s *consignment) Refused() bool { return s.failures > 3 }

// find returns a piece's slot at the door, and whether the door is believed to have it.
func (s *consignment) find(first hash) (at slot, found bool) {
	at = s.account.slotOf(first)
	return at, s.has[at] > 0
}

func (s *consignment) holds(first hash) bool {
	_, found := s.find(first)
	return found
}

func (s *consignment) run() {
	if s.closed {
		return
	}
	s.followDoor()
	if s.line != nil && (!s.listen() || !s.fill()) {
		s.hangUp()
		s.retryAt = s.loop.Now() + sched.Doubled(leastRetry, s.failures, mostRetry)
		s.failures++
	}
	switch {
	case s.line != nil || s.leg == nil:
	case s.loop.Now() < s.retryAt:
		s.loop.At(&s.task, s.retryAt)
	default:
		s.line, s.listing, s.room, s.due = s.leg.Keep(fixed.Append(nil, &request{Account: s.account, Slot: slot(s.block)})), map[slot]int{}, -1, true
		s.line.Watch(&s.task)
	}
}

// followDoor starts anew on each leg. What the same door had is believed until it has said otherwise, which at worst costs a resumption.
func (s *consignment) followDoor() {
	door, leg := s.target()
	if leg == s.leg {
		return
	}
	s.hangUp()
	if s.leg = leg; leg == nil {
		return
	}
	s.retryAt = 0
	if door != s.door {
		name := claim.Derive(s.name, "wick depot account 1", door[:])
		s.door, s.account, s.has, s.failures = door, account(name[:]), map[slot]int{}, 0
	}
}

func (s *consignment) hangUp() {
	if r := s.round; r != nil {
		r.end(false)
		for _, p := range r.puts {
			p.end.Close()
		}
	}
	if s.line != nil {
		s.line.Close()
	}
	s.line, s.listing, s.round = nil, nil, nil
}

// listen reads what the door has, and reports whether the line goes on.
func (s *consignment) listen() bool {
	for s.listing != nil && len(s.listing) <= MaxRoom/leastCost {
		record, ok := s.line.ReadRecord()
		switch {
		case !ok && s.line.Closed():
			s.has = s.listing // a door that refuses has nothing
			return false
		case !ok:
			return true
		case s.room < 0 && len(record) == 4:
			s.room = int(min(binary.BigEndian.Uint32(record), uint32(s.mostRoom)))
		case len(record) == 0:
			s.has, s.listing = s.listing, nil
		default:
			var l listed
			for rest, ok := fixed.Cut(record, &l); ok; rest, ok = fixed.Cut(rest, &l) {
				s.listing[l.Slot] = int(min(l.Cost, maxSealed))
			}
		}
	}
	return s.listing == nil && !s.line.Closed()
}

// fill goes on with the round, or begins one. It reports whether the door has taken all that it was sent.
func (s *consignment) fill() bool {
	if s.round == nil && s.due && s.listing == nil {
		s.due, s.round = false, &round{parcels: s.begin(), slots: map[slot]bool{}, used: s.Bytes()}
	}
	r := s.round
	if r == nil {
		return true
	} else if !s.tendPuts(r) {
		return false
	}
	if s.loop.Now() >= s.dayAt+24*time.Hour {
		s.sent, s.dayAt = 0, s.loop.Now()
	}
	for !r.ended && len(r.puts) < s.mostPuts {
		if s.sent >= mostADay {
			return false
		}
		p, ended := r.next()
		if r.ended = ended; p == nil {
			break
		}
		s.add(r, p)
	}
	if r.ended && len(r.puts) == 0 {
		s.sweep(r)
	}
	return true
}

func (s *consignment) tendPuts(r *round) bool {
	taken := true
	r.puts = slices.DeleteFunc(r.puts, func(p *sending) bool {
		if _, stored := p.end.ReadRecord(); stored {
			s.has[p.Slot] = int(p.Cost)
		} else if p.end.Closed() {
			taken = false
		} else {
			return false
		}
		p.end.Close()
		return true
	})
	return taken
}

// add makes a piece one of those that are wanted, and sends it unless the door has it. The first that does not fit ends the round.
func (s *consignment) add(r *round, p *parcel) {
	if r.cost += p.cost; r.cost > s.room {
		r.ended = true
		return
	}
	at, has := s.find(p.first)
	r.slots[at] = true
	switch {
	case has:
	case r.used+p.cost > s.room:
		r.skipped = true
	default:
		end := s.leg.Keep(fixed.Append(nil, &request{s.account, uint32(len(p.sealed)), at}))
		if r.sent < hurried && p.document < leastUnhurried {
			end.Expect(uint64(len(p.sealed)))
		} else {
			end.Expect(uint64(max(p.document, leastUnhurried)))
		}
		r.puts, r.used, r.sent = append(r.puts, &sending{listed{at, uint32(p.cost)}, end}), r.used+p.cost, r.sent+p.cost
		s.sent += len(p.sealed)
		end.Write(p.sealed)
		end.Watch(&s.task)
	}
}

// sweep ends a round, and has the door drop the pieces that were not part of it.
func (s *consignment) sweep(r *round) {
	s.round, s.failures = nil, 0
	var unwanted [][]byte
	for at := range s.has {
		if !r.slots[at] {
			unwanted = append(unwanted, at[:])
			delete(s.has, at)
		}
	}
	slices.SortFunc(unwanted, bytes.Compare)
	for some := range slices.Chunk(unwanted, perRecord) {
		s.line.WriteRecord(slices.Concat(some...))
	}
	r.end(true)
	if s.due || r.skipped && len(unwanted) > 0 {
		s.Renew()
	}
}
