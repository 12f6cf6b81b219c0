package depot

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A guard that refuses or fails is asked again after leastRetry, which doubles.
	leastRetry, mostRetry = 250 * time.Millisecond, 5 * time.Minute
	// A guard that loses all again and again cannot make a holder send more than this in a day.
	mostADay = 4 * MaxRoom
	// The first bytes of a round go as pages do, or a crowd's pages would keep them from ever leaving.
	// The rest are in no hurry, and go as downloads of at least leastUnhurried.
	hurried, leastUnhurried = 4 << 20, 1 << 20
)

// A Source begins a Round through a block's documents. It calls wake when that has more to give.
// The order must owe nothing to what has been read, and the most useful come first.
type Source func(wake func()) Round

// A Round gives the pieces of documents one after another.
type Round interface {
	// Next never waits. It returns nil if there is no piece just now, or no more.
	Next() (p *Piece, ended bool)
	Close()
}

// Leg is a holder's leg to its guard.
type Leg interface {
	// Keep starts a branch to the guard's Store.
	Keep(header []byte) *flow.End
	// Bundle returns that of the leg's visits, or nil.
	Bundle() *flow.Bundle
}

// Config describes a Stock.
type Config struct {
	Loop   *sched.Loop
	Source Source
	// Name gives the block's account at each guard, and Keys the keys of its pieces. Both outlast a restart.
	Name, Keys [32]byte
	// Guard returns the guard that serves the block now. The leg is nil while there is none.
	Guard func() (claim.Address, Leg)
}

// Stock is a holder's side of one block's depot. It keeps at the guard the first documents of its Source that fit there,
// and nothing else. Answers only look into it.
type Stock struct {
	Config
	known map[pieceID]*kept
	sizes map[int]bool // of their documents

	door    claim.Address
	account account
	leg     Leg
	line    *flow.End
	listing map[slot]int // nil unless the guard is telling what it has
	room    int          // -1 until the line has told it
	has     map[slot]int // the costs of the pieces that the guard is believed to have

	due      bool // a round is
	round    *round
	failures int
	retryAt  time.Duration
	sent     int // since dayAt
	dayAt    time.Duration
	closed   bool
	task     sched.Task
}

// kept is what a holder remembers of a piece.
type kept struct {
	key   key
	first hash
	size  int // of its document
}

// round is the progress of a Round.
type round struct {
	Round
	wanted  map[pieceID]bool
	slots   map[slot]bool
	cost    int // of those
	used    int // of the guard's room
	sent    int
	puts    []*sending
	ended   bool
	skipped bool // a piece has found its room taken by unwanted ones
}

type sending struct {
	listed
	end *flow.End
}

// NewStock returns a stock that fills itself.
func NewStock(config Config) *Stock {
	s := &Stock{Config: config, known: map[pieceID]*kept{}, sizes: map[int]bool{}, has: map[slot]int{}}
	s.task.Run = s.run
	s.Review()
	return s
}

// Review says that the block's guard or its leg may have changed.
func (s *Stock) Review() { s.Loop.Wake(&s.task) }

// Renew says that the documents may have changed.
func (s *Stock) Renew() {
	s.due = true
	s.Review()
}

// Close has the guard drop all, if it can be told.
func (s *Stock) Close() {
	if s.line != nil {
		s.line.WriteRecord(nil)
	}
	s.hangUp()
	s.closed, s.leg = true, nil
	s.Loop.At(&s.task, sched.Never)
}

// Bytes returns how much the guard has.
func (s *Stock) Bytes() (n int) {
	for _, cost := range s.has {
		n += cost
	}
	return n
}

// Refused reports whether the guard has several times in a row not taken what it was offered.
func (s *Stock) Refused() bool { return s.failures > 3 }

// MayHave reports whether the guard at the end of a bundle's leg may have pieces of a document of some size.
func (s *Stock) MayHave(by *flow.Bundle, size int) bool {
	if s.leg == nil || s.leg.Bundle() != by {
		s.Review()
		return false
	}
	return s.Has(size)
}

// Has reports whether one of the documents has some size.
func (s *Stock) Has(size int) bool { return s.sizes[size] }

// Find returns what stands for a piece, but for its mask and filler, if the guard has that very piece.
func (s *Stock) Find(p Piece) (_ Notice, _ Order, found bool) {
	k := s.known[p.id()]
	if k == nil {
		return Notice{}, Order{}, false
	}
	at := s.account.slotOf(k.first)
	return Notice{Key: k.key, First: k.first, Length: uint32(len(p.Bytes))}, Order{Slot: at}, s.has[at] > 0
}

func (s *Stock) run() {
	if s.closed {
		return
	}
	s.followGuard()
	if s.line != nil && (!s.listen() || !s.fill()) {
		s.hangUp()
		s.retryAt = s.Loop.Now() + sched.Doubled(leastRetry, s.failures, mostRetry)
		s.failures++
	}
	switch {
	case s.line != nil || s.leg == nil:
	case s.Loop.Now() < s.retryAt:
		s.Loop.At(&s.task, s.retryAt)
	default:
		s.line, s.listing, s.room, s.due = s.leg.Keep(fixed.Append(nil, &request{Account: s.account})), map[slot]int{}, -1, true
		s.line.Watch(&s.task)
	}
}

// followGuard starts anew on each leg. What the same guard had is believed until it has said otherwise, which at worst costs a resumption.
func (s *Stock) followGuard() {
	door, leg := s.Guard()
	if leg == s.leg {
		return
	}
	s.hangUp()
	if s.leg = leg; leg == nil {
		return
	}
	s.retryAt = 0
	if door != s.door {
		name := claim.Derive(s.Name, "wick depot account 1", door[:])
		s.door, s.account, s.has, s.failures = door, account(name[:]), map[slot]int{}, 0
	}
}

func (s *Stock) hangUp() {
	if r := s.round; r != nil {
		r.Close()
		for _, p := range r.puts {
			p.end.Close()
		}
	}
	if s.line != nil {
		s.line.Close()
	}
	s.line, s.listing, s.round = nil, nil, nil
}

// listen reads what the guard has, and reports whether the line goes on.
func (s *Stock) listen() bool {
	for s.listing != nil && len(s.listing) <= MaxRoom/leastCost {
		record, ok := s.line.ReadRecord()
		switch {
		case !ok && s.line.Closed():
			s.has = s.listing // a guard that refuses has nothing
			return false
		case !ok:
			return true
		case s.room < 0 && len(record) == 4:
			s.room = int(min(binary.BigEndian.Uint32(record), MaxRoom))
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

// fill goes on with the round, or begins one. It reports whether the guard has taken all that it was sent.
func (s *Stock) fill() bool {
	if s.round == nil && s.due && s.listing == nil {
		s.due, s.round = false, &round{Round: s.Source(s.Review), wanted: map[pieceID]bool{}, slots: map[slot]bool{}, used: s.Bytes()}
	}
	r := s.round
	if r == nil {
		return true
	} else if !s.tendPuts(r) {
		return false
	}
	if s.Loop.Now() >= s.dayAt+24*time.Hour {
		s.sent, s.dayAt = 0, s.Loop.Now()
	}
	for !r.ended && len(r.puts) < maxPuts {
		if s.sent >= mostADay {
			return false
		}
		p, ended := r.Next()
		if r.ended = ended; p == nil {
			break
		}
		s.add(r, *p)
	}
	if r.ended && len(r.puts) == 0 {
		s.sweep(r)
	}
	return true
}

func (s *Stock) tendPuts(r *round) bool {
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

// add makes a piece one of those that are wanted, and sends it unless the guard has it. The first that does not fit ends the round.
func (s *Stock) add(r *round, p Piece) {
	id, cost := p.id(), costOf(sealedSize(len(p.Bytes)))
	if r.wanted[id] {
		return
	} else if r.cost += cost; r.cost > s.room {
		r.ended = true
		return
	}
	var sealed []byte
	k := s.known[id]
	if k == nil || s.has[s.account.slotOf(k.first)] == 0 {
		k = &kept{key: keyOf(s.Keys, id), size: p.Size}
		sealed, k.first = seal(k.key, p.Bytes)
	}
	at := s.account.slotOf(k.first)
	s.known[id], s.sizes[p.Size], r.wanted[id], r.slots[at] = k, true, true, true
	switch {
	case s.has[at] > 0:
	case r.used+cost > s.room:
		r.skipped = true
	default:
		end := s.leg.Keep(fixed.Append(nil, &request{s.account, uint32(len(sealed)), at}))
		if r.sent < hurried && p.Size < leastUnhurried {
			end.Expect(uint64(len(sealed)))
		} else {
			end.Expect(uint64(max(p.Size, leastUnhurried)))
		}
		r.puts, r.used, r.sent = append(r.puts, &sending{listed{at, uint32(cost)}, end}), r.used+cost, r.sent+cost
		s.sent += len(sealed)
		end.Write(sealed)
		end.Watch(&s.task)
	}
}

// sweep ends a round, and has the guard drop the pieces that were not part of it.
func (s *Stock) sweep(r *round) {
	r.Close()
	s.round, s.failures = nil, 0
	maps.DeleteFunc(s.known, func(id pieceID, _ *kept) bool { return !r.wanted[id] })
	clear(s.sizes)
	for _, k := range s.known {
		s.sizes[k.size] = true
	}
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
	if s.due || r.skipped && len(unwanted) > 0 {
		s.Renew()
	}
}
