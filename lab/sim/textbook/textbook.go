// Package textbook models two classic distance-vector protocols for one block,
// to set their cost beside wick's. The models are generous: a death is noticed
// at once, no message is lost, and there are no periodic updates.
package textbook

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/lab/sim/engine"
	"lanternwick.org/wick/lab/workload"
)

// Protocol is a way to recover from the loss of a route.
type Protocol string

// The protocols that are modelled.
const (
	// BellmanFord takes any friend's route, with poisoned reverse, and counts to infinity.
	BellmanFord Protocol = "bellman-ford"
	// Babel takes only feasible routes, and asks the origin for a new sequence number when starved.
	Babel Protocol = "babel"
)

const (
	tick     = 50 * time.Millisecond
	costUnit = 4 * time.Millisecond
	infinity = 255
	none     = -1
	// An unanswered request is repeated after this long, a few times.
	requestTimeout = 2 * time.Second
	requestTries   = 3
	patience       = time.Hour
)

// Cost is what one death cost for one block.
type Cost struct {
	Updates, Requests int
	Loops             int           // how often a change of next hop closed one
	Settled           time.Duration // when the last next hop changed
	Routed            int           // routers that have a route afterwards
	Sequence          int           // the origin's, afterwards
}

type offer struct{ sequence, metric int }

func (o offer) beats(other offer) bool {
	return o.sequence > other.sequence || (o.sequence == other.sequence && o.metric < other.metric)
}

var retraction = offer{0, infinity}

type router struct {
	heard, told []offer // per port
	route, best offer   // best is the feasible distance
	hop         int
	phase       time.Duration
	ticking     bool
	requested   int // the highest sequence number asked for, until requestedAt+requestTimeout
	requestedAt time.Duration
}

type model struct {
	protocol Protocol
	ends     [][]workload.End
	routers  []router
	origin   int
	dead     int
	events   *engine.Engine
	death    time.Duration
	cost     Cost
}

// Kill lets routes to origin settle, then kills victim, which may be origin.
func Kill(w *workload.Workload, protocol Protocol, origin, victim int, seed uint64) Cost {
	// All routers are one actor: blocks are run side by side instead.
	m := &model{protocol: protocol, ends: w.Ends(), origin: origin, dead: none, events: engine.New(1, nil, 1)}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, ends := range m.ends {
		silence := slices.Repeat([]offer{retraction}, len(ends))
		m.routers = append(m.routers, router{
			heard: silence, told: slices.Clone(silence), route: retraction, best: retraction, hop: none,
			phase: time.Duration(random.Int64N(int64(tick))),
		})
	}
	m.start(0, func(now time.Duration) {
		m.routers[origin].route = offer{}
		m.announce(now, origin)
	})
	m.cost, m.dead, m.death = Cost{}, victim, patience
	m.start(patience, func(now time.Duration) {
		for _, e := range m.ends[victim] {
			m.routers[e.Friend].heard[m.port(e.Friend, victim)] = retraction
			m.choose(now, e.Friend)
		}
	})
	for i := range m.routers {
		if i != victim && m.routers[i].route.metric < infinity {
			m.cost.Routed++
		}
	}
	m.cost.Sequence = m.routers[origin].route.sequence
	return m.cost
}

func (m *model) start(at time.Duration, f engine.Func) {
	m.events.Post(engine.Outside, 0, at, f)
	m.events.RunUntil(at + patience)
}

func (m *model) at(at time.Duration, f engine.Func) { m.events.Post(0, 0, at, f) }

func (m *model) port(router, friend int) int {
	return slices.IndexFunc(m.ends[router], func(e workload.End) bool { return e.Friend == friend })
}

func delay(e workload.End) time.Duration { return time.Duration(e.Out.DelayUS) * time.Microsecond }

func (m *model) choose(now time.Duration, self int) {
	if self == m.origin {
		return
	}
	r := &m.routers[self]
	route, hop := retraction, none
	for port, heard := range r.heard {
		via := offer{heard.sequence, heard.metric + 1 + int(delay(m.ends[self][port])/costUnit)}
		if via.metric < route.metric && (m.protocol == BellmanFord || heard.beats(r.best)) {
			route, hop = via, port
		}
	}
	moved, lost := hop != r.hop, hop == none && r.hop != none
	r.route, r.hop = route, hop
	if hop != none && route.beats(r.best) {
		r.best = route
	}
	if moved {
		m.cost.Settled = now - m.death
		if m.loopsAt(self) {
			m.cost.Loops++
		}
	}
	if lost && m.protocol == Babel {
		m.starve(now, self, requestTries)
	}
	m.announce(now, self)
}

func (m *model) loopsAt(self int) bool {
	at := self
	for range infinity {
		if at == m.dead || m.routers[at].hop == none {
			return false
		}
		if at = m.ends[at][m.routers[at].hop].Friend; at == self {
			return true
		}
	}
	return false
}

// announce sends what has changed at the router's next tick.
func (m *model) announce(now time.Duration, self int) {
	r := &m.routers[self]
	if r.ticking {
		return
	}
	r.ticking = true
	m.at(now+tick-(now+r.phase)%tick, func(now time.Duration) {
		r.ticking = false
		for port, e := range m.ends[self] {
			route := r.route
			if port == r.hop {
				route = retraction
			}
			if route == r.told[port] || e.Friend == m.dead {
				continue
			}
			r.told[port] = route
			m.cost.Updates++
			m.at(now+delay(e), func(now time.Duration) {
				m.routers[e.Friend].heard[m.port(e.Friend, self)] = route
				m.choose(now, e.Friend)
			})
		}
	})
}

// starve asks each friend that offers an unfeasible route for a newer one.
func (m *model) starve(now time.Duration, self, tries int) {
	r := &m.routers[self]
	if r.hop != none || tries == 0 {
		return
	}
	for port, heard := range r.heard {
		if heard.metric < infinity {
			m.request(now, self, port, r.best.sequence+1)
		}
	}
	m.at(now+requestTimeout, func(now time.Duration) { m.starve(now, self, tries-1) })
}

func (m *model) request(now time.Duration, from, port, sequence int) {
	m.routers[from].requested, m.routers[from].requestedAt = sequence, now
	m.cost.Requests++
	e := m.ends[from][port]
	m.at(now+delay(e), func(now time.Duration) {
		r := &m.routers[e.Friend]
		switch {
		case r.route.metric < infinity && r.route.sequence >= sequence:
			// The answer is already on its way.
		case e.Friend == m.origin:
			r.route.sequence = sequence
			m.announce(now, e.Friend)
		case r.hop != none && (r.requested < sequence || now-r.requestedAt >= requestTimeout):
			m.request(now, e.Friend, r.hop, sequence)
		}
	})
}
