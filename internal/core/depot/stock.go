package depot

import (
	"maps"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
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

// Config describes a Stock.
type Config struct {
	Loop   *sched.Loop
	Source Source
	Block  Block
	// Name gives the block's account at each guard, and Keys the keys of its pieces. Both outlast a restart.
	Name, Keys [32]byte
	// Guard returns the guard that serves the block now. The leg is nil while there is none.
	Guard func() (claim.Address, Leg)
}

// Stock is a holder's side of one block's depot. It keeps at the guard the first documents of its Source that fit there,
// and nothing else. Answers only look into it.
type Stock struct {
	Config
	consignment
	known map[pieceID]*kept
	sizes map[int]bool // of their documents
}

// kept is what a holder remembers of a piece.
type kept struct {
	key   key
	first hash
	size  int // of its document
}

// NewStock returns a stock that fills itself.
func NewStock(config Config) *Stock {
	s := &Stock{Config: config, known: map[pieceID]*kept{}, sizes: map[int]bool{}}
	s.consignment = consignment{loop: s.Loop, name: s.Name, block: s.Block, target: s.Guard, mostRoom: MaxRoom, mostPuts: maxPuts, begin: func() parcels {
		return &sealer{s, s.Source(s.Review), map[pieceID]bool{}}
	}}
	s.start()
	return s
}

// MayHave reports whether the guard at the end of a bundle's leg may have pieces of a document of some size.
func (s *Stock) MayHave(by *flow.Bundle, size int) bool {
	if s.leg == nil || s.leg.Bundle() != by {
		s.Review()
		return false
	}
	return s.sizes[size]
}

// Find returns what stands for a piece, but for its mask and filler, if the guard has that very piece.
func (s *Stock) Find(p Piece) (_ Notice, _ Order, found bool) {
	k := s.known[p.id()]
	if k == nil {
		return Notice{}, Order{}, false
	}
	at, found := s.find(k.first)
	return Notice{Key: k.key, First: k.first, Length: uint32(len(p.Bytes))}, Order{Slot: at}, found
}

// sealer makes parcels of a Round's pieces, each once, and has its stock remember them.
type sealer struct {
	stock  *Stock
	round  Round
	wanted map[pieceID]bool
}

func (r *sealer) next() (_ *parcel, ended bool) {
	for {
		p, ended := r.round.Next()
		if p == nil {
			return nil, ended
		}
		if id := p.id(); !r.wanted[id] {
			r.wanted[id] = true
			return r.stock.parcelOf(p, id), ended
		}
	}
}

func (s *Stock) parcelOf(p *Piece, id pieceID) *parcel {
	var sealed []byte
	k := s.known[id]
	if k == nil || !s.holds(k.first) {
		k = &kept{key: keyOf(s.Keys, id), size: p.Size}
		sealed, k.first = seal(k.key, p.Bytes)
	}
	s.known[id], s.sizes[p.Size] = k, true
	return &parcel{k.first, costOf(sealedSize(len(p.Bytes))), p.Size, sealed}
}

func (r *sealer) end(finished bool) {
	r.round.Close()
	if s := r.stock; finished {
		maps.DeleteFunc(s.known, func(id pieceID, k *kept) bool { return !r.wanted[id] || !s.holds(k.first) })
		clear(s.sizes)
		for _, k := range s.known {
			s.sizes[k.size] = true
		}
	}
}
