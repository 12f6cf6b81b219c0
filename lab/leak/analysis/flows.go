package analysis

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/observe"
)

// Flows runs the analyses of the observers' flow tables and door duties. None
// of them needs the observers to fetch anything.
func (e *Evidence) Flows() map[string]Guesses {
	legs := e.inboundLegs()
	openers := func(of []leg) tally {
		var samples []sample
		for _, l := range of {
			first := e.upstream(l, legs[l.door])
			samples = addSample(samples, sample{crossing: first.crossing, turn: first.Turn})
		}
		return e.intersect(samples, byTurnIfPrompt)
	}
	return map[string]Guesses{
		"flows-guard":       each(e.blocks, func(s *subject) int { return openers(e.guarded[s]).best() }),
		"flows-first-visit": e.firstVisitors(),
		"flows-uptime":      each(e.blocks, e.awayFromDoors),
		"flows-herald":      each(e.blocks, func(s *subject) int { return openers(e.heralded[s]).best() }),
		// The herald traces its legs to the guard, and blames the guard's busiest guest in sight.
		"flows-chain": each(e.blocks, func(s *subject) int {
			guards := openers(e.heralded[s])
			maps.DeleteFunc(guards, func(router int, _ float64) bool { return len(legs[router]) == 0 })
			inSight := legs[guards.best()]
			if len(inSight) == 0 {
				return Nobody
			}
			return openers([]leg{slices.MaxFunc(inSight, func(a, b leg) int { return int(a.Onward - b.Onward) })}).best()
		}),
	}
}

// byTurnIfPrompt prefers an opener that answered the door at once, if there is one.
func byTurnIfPrompt(s sample, who suspect) float64 { return 0.7 + 0.3*within(s.turn, who.rtt, who.rtt) }

func (e *Evidence) findTethers() {
	e.guarded, e.heralded = map[*subject][]leg{}, map[*subject][]leg{}
	byKind := map[door.FactKind]map[*subject][]leg{door.Guarded: e.guarded, door.Heralded: e.heralded}
	for _, log := range e.logs {
		for _, d := range log.Duties {
			legs, block, id := byKind[d.Kind], e.blockOf(d), d.Flow
			// A guest asks a guard only for its own blocks.
			if d.Kind == door.EntryVisit && d.ToGuard && log.Flows[id].Parent != observe.NoParent {
				legs, id = e.guarded, log.Flows[id].Parent
			}
			if l, ok := e.legOf(log, id); ok && legs != nil && block != nil && !slices.Contains(legs[block], l) {
				legs[block] = append(legs[block], l)
			}
		}
	}
}

// upstream returns the first observer's view of a leg, from among all that lead
// to its door: they began and were answered in step with it, and carried as much.
func (e *Evidence) upstream(l leg, toDoor []leg) leg {
	const (
		slack     = 40 * time.Millisecond
		inTransit = 1024
	)
	first, rtts := l, e.tree(l.door).RTT
	for _, other := range toDoor {
		apart := rtts[other.observer] - rtts[l.observer]
		if other.Start < first.Start && (l.Start-other.Start-apart/2).Abs() < slack && (other.Reply-l.Reply-apart).Abs() < 2*slack &&
			max(other.Onward-l.Onward, l.Onward-other.Onward) < inTransit && e.leadsTo(other.observer, l) {
			first = other
		}
	}
	return first
}

// leadsTo reports whether a router's route to l's door could join l before its observer.
func (e *Evidence) leadsTo(router int, l leg) bool {
	toDoor := e.tree(l.door).Metric
	return e.tree(l.friend).Metric[router]+toDoor[l.friend]-toDoor[router] <= maxDetour/2
}
