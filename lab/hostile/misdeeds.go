package hostile

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/hide"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
)

// Misdeed is one way to misbehave.
type Misdeed string

// The misdeeds. docs/hostile.md describes each.
const (
	Forge           Misdeed = "forge"
	Replay          Misdeed = "replay"
	Lie             Misdeed = "lie"
	BlackHole       Misdeed = "black-hole"
	DropTransit     Misdeed = "drop-transit"
	DropSessions    Misdeed = "drop-sessions"
	DropHerald      Misdeed = "drop-herald"
	DropGuard       Misdeed = "drop-guard"
	Mute            Misdeed = "mute"
	Deaf            Misdeed = "deaf"
	Flap            Misdeed = "flap"
	FloodBlocks     Misdeed = "flood-blocks"
	FloodDoors      Misdeed = "flood-doors"
	FloodBeacons    Misdeed = "flood-beacons"
	FloodFlows      Misdeed = "flood-flows"
	FloodHandshakes Misdeed = "flood-handshakes"
	Garbage         Misdeed = "garbage"
)

var misdeeds = map[Misdeed]func(*Router, *node.Config) tactic{
	Forge: forge, Replay: replay, Lie: lie, BlackHole: blackHole,
	DropTransit: dropTransit, DropSessions: dropSessions, DropHerald: dropHerald, DropGuard: dropGuard,
	Mute: mute, Deaf: deaf, Flap: flap, Garbage: garbage,
	FloodBlocks: floodBlocks, FloodDoors: floodDoors, FloodBeacons: floodBeacons,
	FloodFlows: floodFlows, FloodHandshakes: floodHandshakes,
}

// Misdeeds lists them all, by name.
func Misdeeds() []Misdeed { return slices.Sorted(maps.Keys(misdeeds)) }

func forge(r *Router, _ *node.Config) tactic {
	for _, a := range r.Targets {
		r.Forge(a)
	}
	return tactic{}
}

func (r *Router) knownAddresses() []claim.Address {
	return slices.SortedFunc(maps.Keys(r.known), func(a, b claim.Address) int { return bytes.Compare(a[:], b[:]) })
}

// restate has every route said again at the start, so that a tactic's say hook
// need not wait for the node to have news.
func (r *Router) restate(t tactic) tactic {
	t.tick = sync.OnceFunc(func() {
		for l := range r.upLinks {
			for _, id := range slices.Sorted(maps.Keys(l.ours)) {
				if m := (route.Message{ID: id, Saved: true}); t.say(l, &m, l.ours[id]) && m.Routed {
					l.messages = append(l.messages, m)
				}
			}
		}
	})
	return t
}

// lie advertises every route at half the best metric heard, and keeps what it draws.
func lie(r *Router, config *node.Config) tactic {
	t := dropTransit(r, config)
	t.say = func(_ *link, m *route.Message, about route.Name) bool {
		r.lure(m, about)
		m.Metric /= 2
		return true
	}
	return r.restate(t)
}

// blackHole is the best lie that tokens allow.
func blackHole(r *Router, config *node.Config) tactic {
	t := dropTransit(r, config)
	t.say = func(_ *link, m *route.Message, about route.Name) bool {
		r.lure(m, about)
		return true
	}
	return r.restate(t)
}

// dropTransit swallows each new flow that is not for this router.
func dropTransit(r *Router, _ *node.Config) tactic {
	return tactic{hearFrame: func(_ *link, f *flow.Frame) bool {
		return r.drop(f.Kind == flow.KindBranch || f.Kind == flow.KindOpen && !r.node.Table().Originating(f.Address))
	}}
}

// dropSessions carries legs and their keepalives, and swallows readers' flows.
func dropSessions(r *Router, _ *node.Config) tactic {
	return tactic{hearFrame: func(_ *link, f *flow.Frame) bool {
		k := r.known[f.Address]
		return r.drop(f.Kind == flow.KindBranch || f.Kind == flow.KindOpen && k != nil && !k.name.Door)
	}}
}

func dropHerald(r *Router, config *node.Config) tactic {
	config.Hiding.ForceDoor = true
	return tactic{hearFrame: func(_ *link, f *flow.Frame) bool {
		door, _ := r.node.Hider().Door()
		return r.drop(f.Kind == flow.KindOpen && f.Address != door && r.node.Table().Originating(f.Address))
	}}
}

// dropGuard answers its guests' keepalives, and passes them no session.
func dropGuard(r *Router, config *node.Config) tactic {
	guests := map[port]bool{}
	config.Hiding.ForceDoor = true
	config.Hiding.Duty = func(_ time.Duration, duty hide.Duty) {
		if duty.Block == (claim.Address{}) {
			guests[port{r.links[duty.Friend], duty.Label}] = true
		}
	}
	return tactic{sayFrame: func(l *link, f *flow.Frame) bool {
		return r.drop(f.Kind == flow.KindBranch && guests[port{l, f.Parent}])
	}}
}

// mute never answers a retraction.
func mute(r *Router, _ *node.Config) tactic {
	return tactic{say: func(_ *link, m *route.Message, _ route.Name) bool {
		r.drop(m.Answer)
		m.Answer, m.Waiting = false, false
		return true
	}}
}

// deaf keeps its tunnels up and its routes standing, and reads nothing.
func deaf(r *Router, _ *node.Config) tactic {
	return tactic{
		hear:      func(*link, *route.Message, route.Name) bool { return r.drop(true) },
		hearFrame: func(*link, *flow.Frame) bool { return r.drop(true) },
	}
}

// flap retracts all its routes and brings them back, every second.
func flap(r *Router, _ *node.Config) tactic {
	transit := true
	return tactic{tick: func() {
		if r.every(500 * time.Millisecond) {
			transit = !transit
			r.node.Table().SetTransit(r.now, transit)
			r.acts++
		}
	}}
}
