// Package warm lets thousands of simulated routers hold a full directory each,
// by keeping one copy of whatever they have in common.
//
//	full := warm.NewStore()
//	full.Preload(network, records...)
//	config.Store = full.Clone() // for each router; keep it across that router's restarts
package warm

import (
	"runtime"
	"sync"
	"weak"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
)

// NewStore returns an empty store. Its clones may be used on different goroutines.
func NewStore() *directory.MemoryStore {
	return directory.NewPooledStore(&pool{
		places: map[claim.Record]directory.Place{},
		nodes:  map[claim.Hash]weak.Pointer[directory.Node]{},
	})
}

// pool keeps every record for good, and a node while some router uses it.
type pool struct {
	mu      sync.Mutex
	records []*claim.Record
	places  map[claim.Record]directory.Place
	nodes   map[claim.Hash]weak.Pointer[directory.Node]
}

func (p *pool) Keep(r *claim.Record) directory.Place {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.places[*r] == 0 {
		p.records = append(p.records, r)
		p.places[*r] = directory.Place(len(p.records))
	}
	return p.places[*r]
}

func (p *pool) Record(at directory.Place) *claim.Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.records[at-1]
}

func (p *pool) Share(digest claim.Hash, n *directory.Node) *directory.Node {
	p.mu.Lock()
	defer p.mu.Unlock()
	if earlier := p.nodes[digest].Value(); earlier != nil {
		return earlier
	}
	p.nodes[digest] = weak.Make(n)
	runtime.AddCleanup(n, p.forget, digest)
	return n
}

func (p *pool) forget(digest claim.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.nodes[digest].Value() == nil {
		delete(p.nodes, digest)
	}
}
