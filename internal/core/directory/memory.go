package directory

import (
	"lanternwick.org/wick/internal/core/claim"
)

// Pool holds the records of MemoryStores. One that serves many of them lets a
// simulator keep a single copy of all that its routers have in common. Their
// rations then forget when a block last changed, so judge floods without it.
type Pool interface {
	// Keep returns a place for r, and Record what is at a place. A pool that
	// shares nodes must give equal records the same place.
	Keep(r *claim.Record) Place
	Record(Place) *claim.Record
	// Share returns n, or a node that it was given earlier with the same digest.
	Share(digest claim.Hash, n *Node) *Node
}

// privatePool serves one store and its clones.
type privatePool struct{ records []*claim.Record }

func (p *privatePool) Keep(r *claim.Record) Place {
	p.records = append(p.records, r)
	return Place(len(p.records))
}

func (p *privatePool) Record(at Place) *claim.Record   { return p.records[at-1] }
func (*privatePool) Share(_ claim.Hash, n *Node) *Node { return n }

// MemoryStore is a Store for tests and simulators. Each Load is a restart,
// which loses the writes that had not finished.
type MemoryStore struct {
	// Stalled keeps reads and writes from finishing, like a disk that hangs.
	Stalled bool

	network claim.Network
	durable Index
	begun   []Result
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore { return NewPooledStore(new(privatePool)) }

// NewPooledStore returns an empty store that keeps its records in pool.
func NewPooledStore(pool Pool) *MemoryStore { return &MemoryStore{durable: Index{pool: pool}} }

// Preload makes records durable without checking them. Call it before Load.
func (s *MemoryStore) Preload(network claim.Network, records ...*claim.Record) {
	for _, r := range records {
		s.durable.add(network, r, s.durable.pool.Keep(r))
	}
	s.durable.share()
}

// Clone returns a store with what is durable in s. It copies nothing.
func (s *MemoryStore) Clone() *MemoryStore { return &MemoryStore{durable: s.durable} }

// Peek returns the durable record of a block, or nil. It is for checkers.
func (s *MemoryStore) Peek(block claim.Address) *claim.Record {
	if e, ok := s.durable.find(block); ok {
		return s.durable.pool.Record(e.place)
	}
	return nil
}

// Load implements Store.
func (s *MemoryStore) Load(network claim.Network) Index {
	s.network, s.begun = network, nil
	if _, private := s.durable.pool.(*privatePool); private {
		return Index{root: s.durable.root} // sharing would gain nothing, and lose the stamps
	}
	return s.durable
}

// Write implements Store. The pool keeps the replaced record, for the clones.
func (s *MemoryStore) Write(block claim.Address, r *claim.Record, _ Place) {
	s.begun = append(s.begun, Result{Block: block, Record: r, Written: s.durable.pool.Keep(r)})
}

// Read implements Store.
func (s *MemoryStore) Read(block claim.Address, at Place) {
	s.begun = append(s.begun, Result{Block: block, Record: s.durable.pool.Record(at)})
}

// Done implements Store.
func (s *MemoryStore) Done() (done []Result) {
	if s.Stalled {
		return nil
	}
	done, s.begun = s.begun, nil
	for _, r := range done {
		if r.Written != 0 {
			s.durable.add(s.network, r.Record, r.Written)
		}
	}
	s.durable.share()
	return done
}
