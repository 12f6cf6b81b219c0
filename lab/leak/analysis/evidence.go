// Package analysis is what colluding observers can work out about owners. It
// is given their logs and the friend map, and never who holds what: package
// leak scores its guesses.
package analysis

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/observe"
)

// Nobody is the guess of an analysis that has no evidence.
const Nobody = -1

// Evidence is the pooled logs, arranged by block.
type Evidence struct {
	m        *friendmap.Map
	logs     []*observe.Log
	observer []bool
	until    time.Duration

	blocks            []*subject                  // as asked for; the index is the caller's
	allBlocks         []*subject                  // and those whose holders are not sought
	byName            map[[16]byte]*subject       // what readers ask for
	guarded, heralded map[*subject][]leg          // the legs that brought its tethers to observers
	straight          map[claim.Address][]passage // by door: the large flows that observers themselves opened to it
	passages          []passage
	doors             []*subject
	subjects          map[claim.Address]*subject
	radii             map[int]time.Duration // by door router: the round trip that its guests pad to
	reach             []int32               // by router: the metric within which it draws guards and entries
	outages           [][]Span              // by router
	suspected         sync.Map              // crossing to []suspect
	behindHops        sync.Map              // router to what doorsByHop returns
	trees             sync.Map              // router to *friendmap.Tree
}

// subject is a block or a door.
type subject struct {
	address  claim.Address
	door     bool
	editions []*edition // in order of appearance
	lost     []Span     // when it had no route
	sessions []session
	router   int // where a door seems to be, or Nobody
}

// session is a flow that an observer knows to be for a block.
type session struct {
	*observe.Flow
	kind door.FactKind
}

// edition is one beacon of a subject.
type edition struct {
	observe.Edition
	appeared time.Duration
	hearings []hearing
	doors    []claim.Address // of a block's heralds
	heralds  []int           // the routers where those seem to be
	entered  int             // the router that a block's record seems to have spread from, or Nobody
}

// hearing sums up what one friend told one observer about an edition.
type hearing struct {
	observer, friend int32
	lowest           uint16
	first            *observe.Update // for a door, the first with a route
	saved            time.Duration   // when it first acknowledged the claim
}

const (
	never   = time.Duration(1<<63 - 1)
	longAgo = -24 * time.Hour
)

// Pool arranges the logs and a directory for the blocks whose holders are sought, and for
// others that are only read.
func Pool(m *friendmap.Map, logs []*observe.Log, directory []observe.Name, blocks, others []claim.Address) *Evidence {
	e := &Evidence{m: m, logs: logs, observer: make([]bool, m.Routers()), subjects: map[claim.Address]*subject{}, byName: map[[16]byte]*subject{}}
	for _, address := range slices.Concat(blocks, others) {
		e.subjects[address] = &subject{address: address, router: Nobody}
		e.allBlocks = append(e.allBlocks, e.subjects[address])
	}
	e.blocks = e.allBlocks[:len(blocks)]
	for _, log := range logs {
		e.observer[log.Router], e.until = true, max(e.until, log.Until)
		e.addHearings(log)
	}
	for _, name := range directory {
		if d := e.editionOf(name); d != nil && d.appeared == never {
			d.appeared = longAgo
		}
	}
	e.findSessions()
	for _, s := range e.subjects {
		slices.SortStableFunc(s.editions, func(a, b *edition) int { return cmp.Compare(a.appeared, b.appeared) })
		slices.SortStableFunc(s.sessions, func(a, b session) int { return cmp.Compare(a.Start, b.Start) })
	}
	e.locateDoors()
	e.findRadii()
	e.findOutages()
	e.findTethers()
	e.findPassages()
	return e
}

func (e *Evidence) editionOf(name observe.Name) *edition {
	s := e.subjects[name.Address]
	if s == nil && name.Door {
		s = &subject{door: true, router: Nobody}
		e.subjects[name.Address], e.doors = s, append(e.doors, s)
	}
	if s == nil {
		return nil
	}
	i := slices.IndexFunc(s.editions, func(d *edition) bool { return d.Edition == name.Edition })
	if i < 0 {
		i, s.editions = len(s.editions), append(s.editions, &edition{Edition: name.Edition, appeared: never})
	}
	if name.Heralds != nil {
		s.editions[i].doors, e.byName[name.Open] = name.Heralds, s
	}
	return s.editions[i]
}

func (e *Evidence) addHearings(log *observe.Log) {
	editions, from := make([]*edition, len(log.Names)), make([]int, len(log.Names))
	for i, name := range log.Names {
		if editions[i] = e.editionOf(name); editions[i] != nil {
			from[i] = len(editions[i].hearings)
		}
	}
	for i := range log.Updates {
		u := &log.Updates[i]
		d := editions[u.Name]
		if d == nil {
			continue
		}
		at := slices.IndexFunc(d.hearings[from[u.Name]:], func(h hearing) bool { return h.friend == u.Friend })
		if at < 0 {
			at = len(d.hearings) - from[u.Name]
			d.hearings = append(d.hearings, hearing{observer: int32(log.Router), friend: u.Friend, saved: never})
		}
		h := &d.hearings[from[u.Name]+at]
		d.appeared = min(d.appeared, u.At)
		if u.Form&observe.Saved != 0 {
			h.saved = min(h.saved, u.At)
		}
		if u.Form&observe.Routed != 0 || !log.Names[u.Name].Door {
			if h.first == nil {
				h.first = u
			}
			if h.first == u || u.Metric < h.lowest {
				h.lowest = u.Metric
			}
		}
	}
}

func (e *Evidence) tree(root int) *friendmap.Tree {
	t, known := e.trees.Load(root)
	if !known {
		t, _ = e.trees.LoadOrStore(root, e.m.Tree(root))
	}
	return t.(*friendmap.Tree)
}

// each maps items in parallel.
func each[T, R any](items []T, f func(T) R) []R {
	results := make([]R, len(items))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, item := range items {
		group.Go(func() error {
			results[i] = f(item)
			return nil
		})
	}
	_ = group.Wait()
	return results
}

// tally adds up the evidence against routers, or other numbered things.
type tally map[int]float64

// best returns the key with the highest score. Ties go to the lowest.
func (t tally) best() int {
	best := Nobody
	for key, score := range t {
		if best == Nobody || score > t[best] || score == t[best] && key < best {
			best = key
		}
	}
	return best
}
