package shelf

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door with busyLoad orders outstanding is busy, and a piece whose doors are all busy is copied to another.
	// So a piece has as many doors as its readers need, and readers move off one whose paths are full.
	busyLoad = 4
	// A door that has not shown that it has a piece gets no more orders than this.
	trustedLoad = 32
	// A door that readers have missed at so many times in a row is passed over for shunFor.
	missesAllowed, shunFor = 1, time.Minute
	// An answer is shelved at a secret count of requests, from leastAsks to mostAsks.
	leastAsks, mostAsks = 2, 3

	firstPuts, mostPuts = 8, 24
	putWithin           = 1500 * time.Millisecond

	// These bound what a holder remembers of one block, and the pieces that its streams share.
	maxKnown  = 1 << 14
	maxShared = 32 << 20
)

// Mesh is how one block reaches shelves.
type Mesh struct {
	Call Call
	// Draw returns a random door.
	Draw func() (claim.Address, bool)
}

// Common is what a router's Sets share.
type Common struct {
	Loop        *sched.Loop
	Source      *rand.ChaCha8
	pages, bulk puts
	shared      int // bytes
}

// puts bounds the pieces of one kind that are on their way to a first door, to as many as arrive before their readers give up.
type puts struct{ flying, beyondFirst int }

func (p *puts) hasRoom() bool { return p.flying < firstPuts+p.beyondFirst }

func (p *puts) ended(inTime bool) {
	step := -1
	if inTime {
		step = 1
	}
	p.flying, p.beyondFirst = p.flying-1, min(max(p.beyondFirst+step, 1-firstPuts), mostPuts-firstPuts)
}

func (c *Common) putsFor(w *Want) (p *puts, within time.Duration) {
	if w.Bulk {
		return &c.bulk, 3 * putWithin
	}
	return &c.pages, putWithin
}

// Set is what a holder knows of one block's pieces. Blocks share no doors and no verdicts on them, which would link them.
type Set struct {
	*Common
	mesh    Mesh
	asks    map[ID]int // how many more requests each answer needs
	pieces  map[ID]*piece
	doors   map[claim.Address]*door
	sweptAt time.Duration
}

// ID is the hash of a piece's bytes, together with where they stand in which answer.
type ID [sha256.Size]byte

type piece struct {
	name   Name
	key    [32]byte
	copies []*replica
	body   []byte // while it has loans
	loans  int
}

type replica struct {
	*door
	until     time.Duration
	putting   bool
	confirmed bool
}

type door struct {
	address      claim.Address
	load         int
	misses       int // in a row
	shunnedUntil time.Duration
	neededUntil  time.Duration
}

// NewSet returns a set with no pieces.
func NewSet(common *Common, mesh Mesh) *Set {
	return &Set{
		Common: common, mesh: mesh, sweptAt: common.Loop.Now(),
		asks: map[ID]int{}, pieces: map[ID]*piece{}, doors: map[claim.Address]*door{},
	}
}

// Popular reports whether an answer that has been counted is worth shelving.
func (s *Set) Popular(answer ID) bool { return s.asks[answer] == 0 }

// Count notes a request for an answer, which one of its pieces stands for.
func (s *Set) Count(answer ID) {
	if now := s.Loop.Now(); now >= s.sweptAt+Life || len(s.asks) >= maxKnown {
		s.sweptAt = now
		clear(s.asks)
		maps.DeleteFunc(s.pieces, func(_ ID, p *piece) bool { return p.prune(now) == 0 && p.loans == 0 })
		maps.DeleteFunc(s.doors, func(_ claim.Address, d *door) bool { return now >= d.neededUntil })
	}
	left, known := s.asks[answer]
	if !known {
		left = leastAsks + rand.New(s.Source).IntN(mostAsks-leastAsks+1)
	}
	s.asks[answer] = max(0, left-1)
}

func (p *piece) prune(now time.Duration) (left int) {
	p.copies = slices.DeleteFunc(p.copies, func(r *replica) bool { return now >= r.until || now < r.shunnedUntil })
	return len(p.copies)
}

// Want describes a piece that a stream has to send.
type Want struct {
	ID     ID
	Body   func() []byte // returns a copy of its bytes
	Padded int
	Bulk   bool
	Avoid  [2]claim.Address // doors that the reader is not to be sent to
}

// A Loan is an order that has been given out. Body is shared, and is for sending again if the reader misses it.
type Loan struct {
	Order
	Body []byte

	set   *Set
	piece *piece
	at    *replica
}

// Lend returns an order for a piece, or nil if no door has it or can be given it now.
func (s *Set) Lend(w *Want) *Loan {
	puts, _ := s.putsFor(w)
	p := s.pieces[w.ID]
	if p == nil && puts.hasRoom() && len(s.pieces) < maxKnown {
		p = &piece{}
		_, _ = s.Source.Read(p.key[:])
		s.pieces[w.ID] = p
	}
	if p == nil || p.loans == 0 && s.shared >= maxShared {
		return nil
	}
	at, source := s.choose(p, w, puts.hasRoom())
	if at == nil {
		return nil
	}
	if p.loans == 0 {
		p.body = w.Body()
		s.shared += len(p.body)
	}
	p.loans, at.load = p.loans+1, at.load+1
	order := Order{Door: at.address, Place: Place{Name: p.name, Bulk: w.Bulk}, Key: p.key, Length: uint32(len(p.body))}
	if !at.confirmed && source != nil {
		order.From = source.address
	}
	return &Loan{order, p.body, s, p, at}
}

// choose returns the copy that the next reader is sent to, and the least busy one that is known to be there.
func (s *Set) choose(p *piece, w *Want, mayPut bool) (best, source *replica) {
	p.prune(s.Loop.Now())
	for _, r := range p.copies {
		if !slices.Contains(w.Avoid[:], r.address) && (best == nil || r.load < best.load) {
			best = r
		}
		if r.confirmed && (source == nil || r.load < source.load) {
			source = r
		}
	}
	if best != nil && best.load < busyLoad {
		return best, source
	}
	if source != nil || best == nil && mayPut {
		if d := s.draw(p, w); d != nil && (best == nil || d.load < best.load) {
			best = &replica{door: d, until: s.Loop.Now() + Life - shunFor}
			p.copies, d.neededUntil = append(p.copies, best), s.Loop.Now()+Life
			if source == nil {
				s.put(p, best, w)
			}
		}
	}
	if best == nil || s.Loop.Now() < best.shunnedUntil || source == nil && best.load >= trustedLoad {
		return nil, nil
	}
	return best, source
}

// draw returns the less busy of two random doors that a piece could go to, or nil.
func (s *Set) draw(p *piece, w *Want) (best *door) {
	for range 2 {
		address, ok := s.mesh.Draw()
		if !ok || slices.Contains(w.Avoid[:], address) {
			continue
		}
		d := s.doors[address]
		if d == nil {
			d = &door{address: address}
			s.doors[address] = d
		}
		has := slices.ContainsFunc(p.copies, func(r *replica) bool { return r.door == d })
		if !has && s.Loop.Now() >= d.shunnedUntil && (best == nil || d.load < best.load) {
			best = d
		}
	}
	return best
}

// put sends a piece to its first door.
func (s *Set) put(p *piece, r *replica, w *Want) {
	sealed := make([]byte, w.Padded)
	copy(sealed, w.Body())
	crypt(p.key, sealed)
	p.name = sha256.Sum256(sealed)
	c, bulk := s.mesh.Call(r.address, fixed.Append(nil, &request{kindPut, Place{Name: p.name}})), w.Bulk
	if c == nil {
		r.shunnedUntil = s.Loop.Now() + shunFor
		return
	}
	puts, within := s.putsFor(w)
	due := s.Loop.Now() + within
	puts.flying++
	r.putting = true
	follow(s.Loop, c.End, func() bool {
		for _, ok := c.Next(); ok; _, ok = c.Next() {
			if sealed == nil {
				r.confirmed = true
			} else {
				send(c, sealed, bulk)
			}
			sealed = nil
		}
		return r.confirmed
	}, func() {
		puts.ended(r.confirmed && s.Loop.Now() < due)
		r.putting = false
		if !r.confirmed {
			r.shunnedUntil = s.Loop.Now() + shunFor
		}
	})
}

// Outcome is what has become of a loan.
type Outcome byte

// The outcomes.
const (
	Unknown  Outcome = iota // its stream has ended, or has gone back to an earlier place
	Received                // the reader has the piece
	Missed                  // the reader has come back for it
)

// End ends a loan.
func (l *Loan) End(outcome Outcome) {
	r, p := l.at, l.piece
	r.load, p.loans = r.load-1, p.loans-1
	if p.loans == 0 {
		l.set.shared, p.body = l.set.shared-len(p.body), nil
	}
	switch {
	case outcome == Received:
		r.confirmed, r.misses = true, 0
	case outcome == Missed && !r.putting:
		r.misses++
		if r.misses > missesAllowed || !r.confirmed {
			r.shunnedUntil = l.set.Loop.Now() + shunFor
		}
	}
}
