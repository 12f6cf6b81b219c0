// Package loops watches one block's next hops for cycles, change by change.
//
// It knows nothing of metrics or ranks, so it checks the routing protocol and
// does not repeat it. It keeps a height for each router, such that every edge
// leads downhill; a change that leaves no such heights has closed a loop.
package loops

import (
	"math/bits"
	"time"
)

// A Port is one of a router's links: who is at the far end, and at which of
// that router's ports.
type Port struct {
	Router int32
	Back   uint8
}

// A Mesh lists each router's ports, eight at most.
type Mesh [][]Port

// State is what one router does with a block, as sets of ports.
type State struct {
	Hops   uint8 // it may send opens here
	Admits uint8 // it may pass on opens that come from here
}

type vertex struct {
	State
	height int32
}

type edge struct {
	from int32
	port int
}

// A Graph has an edge wherever a router may send to a friend that admits it.
type Graph struct {
	mesh     Mesh
	vertices []vertex
	held     []edge // edges that close a loop, kept out of the heights
	since    time.Duration
	stack    []int32

	formed  int
	longest time.Duration
}

// New returns a graph in which no router has a route.
func New(mesh Mesh) *Graph {
	return &Graph{mesh: mesh, vertices: make([]vertex, len(mesh))}
}

// State returns what was last set for a router.
func (g *Graph) State(router int) State { return g.vertices[router].State }

// Formed returns how many times an edge closed a loop.
func (g *Graph) Formed() int { return g.formed }

// Longest returns the longest time for which there was some loop, up to now.
func (g *Graph) Longest(now time.Duration) time.Duration {
	if len(g.held) > 0 {
		return max(g.longest, now-g.since)
	}
	return g.longest
}

// Set records a router's new state. Calls come in order of time.
func (g *Graph) Set(now time.Duration, router int, state State) {
	looping := len(g.held) > 0
	v := &g.vertices[router]
	gained := State{state.Hops &^ v.Hops, state.Admits &^ v.Admits}
	v.State = State{state.Hops & v.Hops, state.Admits & v.Admits}
	g.retryHeld()
	// One edge at a time, so that the heights hold for all the others.
	for ports := gained.Hops; ports != 0; ports &= ports - 1 {
		v.Hops |= ports & -ports
		g.add(edge{int32(router), bits.TrailingZeros8(ports)})
	}
	for ports := gained.Admits; ports != 0; ports &= ports - 1 {
		v.Admits |= ports & -ports
		p := g.mesh[router][bits.TrailingZeros8(ports)]
		g.add(edge{p.Router, int(p.Back)})
	}
	switch {
	case !looping && len(g.held) > 0:
		g.since = now
	case looping && len(g.held) == 0:
		g.longest = max(g.longest, now-g.since)
	}
}

func (g *Graph) exists(e edge) bool {
	p := g.mesh[e.from][e.port]
	return g.vertices[e.from].Hops>>e.port&1 != 0 && g.vertices[p.Router].Admits>>p.Back&1 != 0
}

func (g *Graph) isHeld(e edge) bool {
	for _, h := range g.held {
		if h == e {
			return true
		}
	}
	return false
}

func (g *Graph) add(e edge) {
	if g.exists(e) && !g.fit(e) {
		g.held = append(g.held, e)
		g.formed++
	}
}

// retryHeld lets go of the edges that are gone or no longer close a loop.
func (g *Graph) retryHeld() {
	for i := 0; i < len(g.held); {
		if e := g.held[i]; g.exists(e) && !g.fit(e) {
			i++
			continue
		}
		g.held = append(g.held[:i], g.held[i+1:]...)
	}
}

// fit raises routers until e leads downhill, and reports whether that can be.
// Either way, every other edge that is not held leads downhill afterwards.
func (g *Graph) fit(e edge) bool {
	from, to := &g.vertices[e.from], &g.vertices[g.mesh[e.from][e.port].Router]
	if from.height > to.height {
		return true
	}
	// The gap leaves room for detours, which then need raise nobody else.
	const gap = 8
	from.height = to.height + gap
	g.stack = append(g.stack[:0], e.from)
	for next := 0; next < len(g.stack); next++ {
		router := g.stack[next]
		height := g.vertices[router].height
		for _, p := range g.mesh[router] {
			in := edge{p.Router, int(p.Back)}
			if above := &g.vertices[p.Router]; above.height <= height && in != e && g.exists(in) && !g.isHeld(in) {
				above.height = height + 1
				g.stack = append(g.stack, p.Router)
			}
		}
	}
	return from.height > to.height
}
