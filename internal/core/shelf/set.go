package shelf

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// An answer is shelved at a secret count of requests, from leastAsks to mostAsks.
	leastAsks, mostAsks = 2, 3
	// A piece that no door has yet confirmed has at most so many orders outstanding.
	mostUnconfirmed = 32

	// These bound what a holder remembers of one block, and the pieces that its streams share.
	maxKnown  = 1 << 14
	maxShared = 32 << 20
)

// Mesh is how one block reaches shelves.
type Mesh struct {
	// Upload is a Call by the leg of a bundle, in whose window the bytes count.
	Upload func(by *flow.Bundle, door channel.Peer, hello []byte) *channel.Channel
	// Draw asks for a random door by such a leg. The answer may come later, or never.
	Draw func(by *flow.Bundle, drawn func(channel.Peer))
	// Whole reports whether most doors are in reach. Shelves are not used otherwise.
	Whole func() bool
}

// Common is what a router's Sets share.
type Common struct {
	Loop   *sched.Loop
	Source *rand.ChaCha8
	shared int // bytes
}

// Set is what a holder knows of one block's pieces. Blocks share no doors and no verdicts on them, which would link them.
type Set struct {
	*Common
	doors
	mesh      Mesh
	asks      map[ID]int // how many more requests each answer needs
	pieces    map[ID]*piece
	sweptAt   time.Duration
	pagesLent int
}

// ID is the hash of a piece's bytes, together with where they stand in which answer.
type ID [sha256.Size]byte

// A piece lasts as long as its first copy. It is then put again under a new key, so old orders open nothing.
type piece struct {
	name    Name
	key     [32]byte
	secret  secret
	until   time.Duration
	sources [3]*door // the last that were seen to have it, newest first
	putting bool
	body    []byte // while it has loans
	loans   int
}

// NewSet returns a set with no pieces.
func NewSet(common *Common, mesh Mesh) *Set {
	return &Set{Common: common, mesh: mesh, sweptAt: common.Loop.Now(), asks: map[ID]int{}, pieces: map[ID]*piece{}}
}

// PagesLent returns how many bytes of pages are on their way to readers from shelves.
func (s *Set) PagesLent() int { return s.pagesLent }

// Popular reports whether an answer that has been counted is worth shelving.
func (s *Set) Popular(answer ID) bool {
	left, known := s.asks[answer]
	return known && left == 0 || s.pieces[answer] != nil
}

// Count notes a request for an answer, which one of its pieces stands for.
func (s *Set) Count(answer ID) {
	if now := s.Loop.Now(); now >= s.sweptAt+Life || len(s.asks) >= maxKnown {
		s.sweptAt = now
		clear(s.asks)
		maps.DeleteFunc(s.pieces, func(_ ID, p *piece) bool { return now >= p.until })
	}
	left, known := s.asks[answer]
	if !known {
		left = leastAsks + rand.New(s.Source).IntN(mostAsks-leastAsks+1)
	}
	s.asks[answer] = max(0, left-1)
}

// source returns a door that has the piece or is being given it, or nil.
func (p *piece) source(avoid ...claim.Address) *door {
	for _, d := range p.sources {
		if d != nil && !d.givenUp && !slices.Contains(avoid, d.Address) {
			return d
		}
	}
	return nil
}

func (p *piece) seenAt(d *door) {
	p.missedAt(d)
	copy(p.sources[1:], p.sources[:])
	p.sources[0] = d
}

func (p *piece) missedAt(d *door) {
	_ = slices.DeleteFunc(p.sources[:], func(other *door) bool { return other == d }) // which leaves nil at the end
}

// Want describes a piece that a stream has to send.
type Want struct {
	ID     ID
	Body   func() []byte // returns a copy of its bytes
	Padded int
	Bulk   bool
	By     *flow.Bundle // of the stream's leg
	// Entry is the reader's, and Missed the door at which it last missed. Neither is to have a part in the order.
	Entry, Missed claim.Address
}

// Has reports whether Lend would send nothing across the leg.
func (s *Set) Has(w *Want) bool {
	p := s.pieces[w.ID]
	return p != nil && s.Loop.Now() < p.until && p.source() != nil
}

// A Loan is an order that has been given out. Body is shared, and is for sending again if the reader misses it.
type Loan struct {
	Order
	Body []byte

	set      *Set
	piece    *piece
	at, from *door
	entry    claim.Address
	early    bool // it was given out before any door had the piece
	missed   bool
}

// Lend returns an order for a piece, or nil. It puts the piece at that door unless the set Has it.
func (s *Set) Lend(w *Want) *Loan {
	p, at := s.pieces[w.ID], s.choose(w.By, w.Entry, w.Missed)
	switch {
	case at == nil, s.shared >= maxShared && (!s.Has(w) || p.loans == 0), p == nil && len(s.pieces) >= maxKnown:
		return nil
	case !s.Has(w):
		p = s.put(at, w)
	}
	if p == nil || p.source(w.Entry, w.Missed) == nil || p.putting && p.loans >= mostUnconfirmed {
		return nil
	}
	if p.loans == 0 {
		p.body = w.Body()
		s.shared += len(p.body)
	}
	l := &Loan{
		Order: Order{Door: at.Peer, Place: Place{Name: p.name, Bulk: w.Bulk}, Key: p.key, Length: uint32(len(p.body))},
		Body:  p.body, set: s, piece: p, at: at, from: p.source(w.Entry, w.Missed, at.Address), entry: w.Entry, early: p.putting,
	}
	if l.from != nil {
		l.From = l.from.Address
	}
	_, _ = s.Source.Read(l.Ticket.Serial[:])
	l.Ticket.Tag = p.secret.tag(at.Address, l.Ticket.Serial)
	l.count(1)
	return l
}

func (l *Loan) count(n int) {
	l.piece.loans, l.at.load, l.set.load = l.piece.loans+n, l.at.load+n, l.set.load+n
	if !l.Bulk {
		l.set.pagesLent += n * len(l.Body)
	}
}

// put sends a new piece to its first door. The bytes follow the hello at once, so that they take their place in the leg's window.
func (s *Set) put(at *door, w *Want) *piece {
	p := &piece{until: s.Loop.Now() + Life - shunFor, sources: [3]*door{at}, putting: true}
	r, sealed := request{Kind: kindPut, Place: Place{Bulk: w.Bulk}, Size: uint32(w.Padded), LifeMS: uint32(Life.Milliseconds())}, make([]byte, w.Padded)
	_, _ = s.Source.Read(p.key[:])
	_, _ = s.Source.Read(r.Mask[:])
	_, _ = s.Source.Read(r.Secret[:])
	copy(sealed, w.Body())
	crypt(p.key, sealed)
	r.Name = nameOf(r.Secret.mark(), sealed)
	c := s.mesh.Upload(w.By, at.Peer, fixed.Append(nil, &r))
	if c == nil {
		s.missedAt(at, claim.Address{})
		return nil
	}
	p.name, p.secret, s.pieces[w.ID] = r.Name, r.Secret, p
	upload(s.Loop, c, &r, sealed, func(confirmed bool) {
		p.putting = false
		if !confirmed {
			p.missedAt(at)
			s.missedAt(at, claim.Address{})
		}
	})
	return p
}

// Miss says that the reader has not got the piece. The fault is its door's, or that of the one that this was to copy from.
func (l *Loan) Miss() {
	if l.missed || l.piece.putting {
		return
	}
	l.missed = true
	l.piece.missedAt(l.at)
	l.piece.missedAt(l.from)
	if l.from == nil || !l.early && !l.from.givenUp {
		l.set.missedAt(l.at, l.entry)
	}
}

// End ends a loan, and says whether the reader has the piece.
func (l *Loan) End(received bool) {
	s, p := l.set, l.piece
	l.count(-1)
	if p.loans == 0 {
		s.shared, p.body = s.shared-len(p.body), nil
	}
	if received {
		l.at.probation = max(0, l.at.probation-1)
		p.seenAt(l.at)
	}
}
