package sim

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/sim/loops"
	"lanternwick.org/wick/lab/workload"
)

// replayPeriod bounds the log of changes. The check is exact whatever it is.
const replayPeriod = 100 * time.Millisecond

// What a router does with a door's traffic, if not send it out by a port.
const (
	noRoute    = 0xff
	originates = 0xfe
)

// routeChange is a router's routing state for one door after one of its events.
type routeChange struct {
	at     time.Duration
	router int32
	state  loops.State
	best   uint8
}

// routeWatch mirrors the next hops of every router, for all
// doors. Routers log their changes as they run, and the logs are replayed in
// order of time, so each state that the mesh passed through is checked.
type routeWatch struct {
	sim      *Sim
	mesh     loops.Mesh
	surveyed int // Sim.applied at the last survey
	mirrors  map[claim.Address]*mirror

	mu  sync.Mutex
	all []*mirror // those that have had a route
}

// mirror is the routes of one door.
type mirror struct {
	owner *Router
	graph *loops.Graph
	best  []uint8 // by router

	mu  sync.Mutex
	log []routeChange

	changed bool // since the last survey
	broken  bool // at the last survey
}

func newRouteWatch(s *Sim) *routeWatch {
	w := &routeWatch{sim: s, mesh: make(loops.Mesh, len(s.routers)), mirrors: map[claim.Address]*mirror{}}
	for a, r := range s.doors { // what a flood makes up is not watched
		w.mirrors[a] = &mirror{owner: r}
	}
	for i, r := range s.routers {
		for j := range r.ports {
			w.mesh[i] = append(w.mesh[i], loops.Port{Router: int32(r.ports[j].Friend), Back: uint8(r.ports[j].far.id)})
		}
	}
	return w
}

// routeLog is a router's side of the watch.
type routeLog struct {
	touched []claim.Address
	hops    [workload.MaxLinks]route.Hop
}

func (l *routeLog) touch(a claim.Address) {
	if n := len(l.touched); n == 0 || l.touched[n-1] != a {
		l.touched = append(l.touched, a)
	}
}

// logRoutes notes the state of the doors that the router's last event touched.
func (r *Router) logRoutes() {
	table := r.node.Table()
	for _, a := range r.routeLog.touched {
		m := r.sim.routes.mirrors[a]
		if m == nil {
			continue
		}
		change := routeChange{at: r.now, router: int32(r.Number), best: noRoute}
		found := table.Route(a, r.routeLog.hops[:0])
		for _, hop := range found.Hops {
			change.state.Hops |= 1 << hop.Friend
		}
		if found.Local {
			change.best = originates
		} else if len(found.Hops) > 0 {
			change.best = uint8(found.Hops[0].Friend)
		}
		// The worst rank is shown, so that the ranks in opens hide no loop of next
		// hops. A hostile router can send traffic round in any case, so it is left out.
		mayLoop := change.state.Hops != 0 && r.misconduct == nil
		for i := range r.ports {
			if mayLoop && table.Admits(route.Friend(i), a, route.Rank{Metric: math.MaxUint16}) {
				change.state.Admits |= 1 << i
			}
		}
		r.sim.routes.add(m, change)
	}
	r.routeLog.touched = r.routeLog.touched[:0]
}

func (w *routeWatch) add(m *mirror, change routeChange) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.graph == nil {
		m.graph, m.best = loops.New(w.mesh), slices.Repeat([]uint8{noRoute}, len(w.mesh))
		w.mu.Lock()
		w.all = append(w.all, m)
		w.mu.Unlock()
	}
	m.log = append(m.log, change)
}

// forget takes a killed router out of every route.
func (w *routeWatch) forget(r *Router) {
	for _, m := range w.all {
		w.add(m, routeChange{at: w.sim.Now(), router: int32(r.Number), best: noRoute})
	}
}

func (w *routeWatch) replay() {
	var logged []*mirror
	for _, m := range w.all {
		if len(m.log) > 0 {
			logged = append(logged, m)
		}
	}
	engine.Each(w.sim.Workers, len(logged), func(i int) { logged[i].replay() })
}

func (m *mirror) replay() {
	slices.SortStableFunc(m.log, func(a, b routeChange) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.router, b.router)) })
	for _, c := range m.log {
		m.graph.Set(c.at, int(c.router), c.state)
		m.changed = m.changed || m.best[c.router] != c.best
		m.best[c.router] = c.best
	}
	m.log = nil
}

// Loops returns how often a loop has formed, and the longest that a door had
// one. It needs Options.WatchRoutes.
func (s *Sim) Loops() (formed int, longest time.Duration) {
	for _, m := range s.routes.all {
		formed, longest = formed+m.graph.Formed(), max(longest, m.graph.Longest(s.Now()))
	}
	return formed, longest
}

// survey returns the routers whose door is open and joined to some router whose
// best hops do not lead there over working links.
func (s *Sim) survey() (broken []int) {
	w, islands := s.routes, s.currentIslands()
	meshChanged := w.surveyed != s.applied
	w.surveyed = s.applied
	w.replay()
	var due []*mirror
	for _, m := range w.all {
		if meshChanged || m.changed {
			due = append(due, m)
		}
	}
	engine.Each(w.sim.Workers, len(due), func(i int) { due[i].broken, due[i].changed = w.isBroken(due[i], islands), false })
	for _, m := range w.all {
		if m.broken {
			broken = append(broken, m.owner.Number)
		}
	}
	slices.Sort(broken)
	return broken
}

func (w *routeWatch) isBroken(m *mirror, islands []workload.Island) bool {
	home := islands[m.owner.Number]
	if home == workload.Nowhere || m.best[m.owner.Number] != originates {
		return false
	}
	// A walk that meets an earlier one has succeeded, and one that meets itself has looped.
	walk := make([]int32, len(islands))
	for start, island := range islands {
		if island != home {
			continue
		}
		// What a hostile router draws to itself is lost, whatever has failed.
		for at := start; m.best[at] != originates && w.sim.routers[at].misconduct == nil; {
			if walk[at] != 0 && walk[at] <= int32(start) {
				break
			}
			if walk[at] != 0 || m.best[at] == noRoute {
				return true
			}
			p := &w.sim.routers[at].ports[m.best[at]]
			if !p.link.working {
				return true
			}
			walk[at], at = int32(start+1), p.Friend
		}
	}
	return false
}
