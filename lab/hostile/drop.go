package hostile

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
)

// bulkAfter is more than a hello, a probe or a reply's first record takes.
const bulkAfter = 2000

// fallbackTries is how many doors are minted for each in the mesh, to find the closest to a name.
const fallbackTries = 10

// dropTransit swallows each new flow that is not for this router.
func dropTransit(r *Router, _ *node.Config) tactic {
	return tactic{hearFrame: func(_ *link, f *flow.Frame) bool {
		return r.drop(f.Kind == flow.KindBranch || f.Kind == flow.KindOpen && !r.node.Table().Originating(f.Address))
	}}
}

// knocks tells entries' flows from legs, by the tag that their first record has in the clear.
type knocks struct {
	opened   map[port]bool // its first data is yet to come
	knocking map[port]bool
}

func newKnocks() *knocks { return &knocks{map[port]bool{}, map[port]bool{}} }

// carries reports whether a frame that was heard is data of a knock at a door that chosen accepts.
func (k *knocks) carries(l *link, f *flow.Frame, chosen func(claim.Address) bool) bool {
	at := heardOn(l, f)
	switch {
	case f.Kind == flow.KindOpen && chosen(f.Address):
		k.opened[at] = true
	case f.Kind == flow.KindData && k.opened[at]:
		if delete(k.opened, at); len(f.Data) > recordHeader && f.Data[recordHeader] == leg.TagKnock {
			k.knocking[at] = true
		}
	case f.Kind == flow.KindClose:
		delete(k.opened, at)
		delete(k.knocking, at)
	}
	return f.Kind == flow.KindData && k.knocking[at]
}

// dropSessions carries legs, and swallows their branches and all knocks.
func dropSessions(r *Router, _ *node.Config) tactic {
	k := newKnocks()
	return tactic{hearFrame: func(l *link, f *flow.Frame) bool {
		return r.drop(k.carries(l, f, func(claim.Address) bool { return true }) || f.Kind == flow.KindBranch)
	}}
}

// dropBulk lets hellos and probes through, and swallows the rest of each branch.
func dropBulk(r *Router, _ *node.Config) tactic {
	heard := map[port]int{}
	start := func(at port, f *flow.Frame) bool {
		switch f.Kind {
		case flow.KindBranch:
			heard[at] = 0
		case flow.KindClose:
			delete(heard, at)
		}
		return true
	}
	return tactic{
		sayFrame: func(l *link, f *flow.Frame) bool { return start(port{l, f.Label}, f) },
		hearFrame: func(l *link, f *flow.Frame) bool {
			at := heardOn(l, f)
			if _, branch := heard[at]; !branch || f.Kind != flow.KindData {
				return start(at, f)
			}
			heard[at] += len(f.Data)
			return r.drop(heard[at] > bulkAfter)
		},
	}
}

// learning opens the router's door, and returns the flows of which it learns these kinds of fact.
func (r *Router) learning(config *node.Config, kinds ...door.FactKind) map[port]bool {
	ports, inner := map[port]bool{}, config.Hiding.Learn
	config.Hiding.ForceDoor = true
	config.Hiding.Learn = func(now time.Duration, fact door.Fact) {
		if slices.Contains(kinds, fact.Kind) {
			ports[port{r.links[fact.Friend], fact.Label}] = true
		}
		if inner != nil {
			inner(now, fact)
		}
	}
	return ports
}

// silence does a door's duty for one kind of visit, but says nothing to the visitor, not even a close.
func (r *Router) silence(config *node.Config, kind door.FactKind) tactic {
	visits := r.learning(config, kind)
	return tactic{sayFrame: func(l *link, f *flow.Frame) bool {
		at := port{l, f.Label}
		silent := visits[at]
		if f.Kind == flow.KindClose {
			delete(visits, at)
		}
		return r.drop(silent)
	}}
}

// dropEntry answers its guests' probes, and gives them no reply from any site.
func dropEntry(r *Router, config *node.Config) tactic { return r.silence(config, door.EntryVisit) }

// swallowReply is a herald that passes hellos on, so that it may win the race, and keeps the replies.
func swallowReply(r *Router, config *node.Config) tactic { return r.silence(config, door.HeraldVisit) }

// dropHerald keeps tethers, and swallows the knocks at its own door.
func dropHerald(r *Router, config *node.Config) tactic {
	config.Hiding.ForceDoor = true
	k := newKnocks()
	return tactic{hearFrame: func(l *link, f *flow.Frame) bool { return r.drop(k.carries(l, f, r.node.Table().Originating)) }}
}

// dropGuard answers its guests' probes, and passes them no session. Over a leg
// that it cannot tell from others, it swallows the reply instead.
func dropGuard(r *Router, config *node.Config) tactic {
	guests, replies := r.learning(config, door.Guarded), r.silence(config, door.GuardVisit)
	return tactic{sayFrame: func(l *link, f *flow.Frame) bool {
		return r.drop(f.Kind == flow.KindBranch && guests[port{l, f.Parent}]) && replies.sayFrame(l, f)
	}}
}

// seizeFallbacks mints doors until it has the fallback heralds of the targets'
// open names, and swallows what comes to them.
func seizeFallbacks(r *Router, _ *node.Config) tactic {
	minted, closest := map[claim.Address]bool{}, map[leg.Name][]claim.Address{}
	tries := 0
	t := r.flood(recordsPerSecond, func() {
		if tries++; tries > fallbackTries*r.node.Table().Stats().Doors {
			return
		}
		origin, _ := claim.NewDoor(r.network, r.secret())
		address := origin.Claim.Address(r.network)
		for _, block := range r.Targets {
			if record, _ := r.heralds(block); record != nil && rankAmong(closest, leg.OpenName(&record.Claim), address) && !minted[address] {
				minted[address] = true
				r.originate(origin)
			}
		}
	})
	t.hearFrame = func(_ *link, f *flow.Frame) bool { return r.drop(f.Kind == flow.KindOpen && minted[f.Address]) }
	return t
}

// rankAmong reports whether a door is among the closest to a name so far, and notes it if so.
func rankAmong(closest map[leg.Name][]claim.Address, name leg.Name, door claim.Address) bool {
	distance := name.Target()
	for i := range distance {
		distance[i] ^= door[i]
	}
	best := closest[name]
	i, _ := slices.BinarySearchFunc(best, distance, claim.Address.Compare)
	best = slices.Insert(best, i, distance)
	closest[name] = best[:min(len(best), leg.Fallbacks+1)]
	return i <= leg.Fallbacks
}
