package analysis

import (
	"maps"
	"slices"
	"time"
)

// guest is what an observer's door knows of whoever keeps tethers over one leg.
type guest struct {
	leg     leg
	heralds map[int]bool // the routers that it has the door, as a guard, reach
}

// Flows runs the analyses of the observers' flow tables and door duties. None
// of them needs the observers to fetch anything.
func (e *Evidence) Flows() map[string]Guesses {
	legs := e.inboundLegs()
	guests, heralded := e.duties()
	openers := func(of []leg) tally {
		var samples []sample
		for _, l := range of {
			first := e.upstream(l, legs[l.door])
			samples = addSample(samples, sample{crossing: first.crossing, turn: first.Turn})
		}
		return e.intersect(samples, byTurnIfPrompt)
	}
	return map[string]Guesses{
		"flows-guard":       each(e.blocks, func(s *subject) int { return openers(e.guardedLegs(s, guests)).best() }),
		"flows-first-visit": e.firstVisitors(),
		"flows-herald":      each(e.blocks, func(s *subject) int { return openers(heralded[s]).best() }),
		// The herald traces its legs to the guard, and blames the guard's busiest guest in sight.
		"flows-chain": each(e.blocks, func(s *subject) int {
			guards := openers(heralded[s])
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

func (e *Evidence) duties() (guests []*guest, heralded map[*subject][]leg) {
	heralded = map[*subject][]leg{}
	for _, log := range e.logs {
		byLeg := map[int32]*guest{}
		for _, d := range log.Duties {
			l, ok := e.legOf(log, d.Flow)
			if block := e.subjects[d.Block]; ok && block != nil {
				heralded[block] = append(heralded[block], l)
			} else if ok && d.Herald != l.Address {
				if byLeg[d.Flow] == nil {
					byLeg[d.Flow] = &guest{l, map[int]bool{}}
					guests = append(guests, byLeg[d.Flow])
				}
				byLeg[d.Flow].heralds[e.doorAt(d.Herald)] = true
			}
		}
	}
	return guests, heralded
}

// guardedLegs returns the legs whose tethers go to a block's heralds far more
// exactly than chance would have it.
func (e *Evidence) guardedLegs(s *subject, guests []*guest) (legs []leg) {
	scores := make([]float64, len(guests))
	for i, g := range guests {
		chance := min(float64(len(g.heralds))/float64(len(e.doors)), 0.99)
		for _, d := range s.editions {
			hits := 0.0
			for _, herald := range d.heralds {
				if g.heralds[herald] {
					hits++
				}
			}
			if n := float64(len(d.heralds)); hits/n > chance {
				scores[i] = max(scores[i], binomialEvidence(hits, n, chance))
			}
		}
	}
	for i, g := range guests {
		if scores[i] > 0 && scores[i] >= 0.9*slices.Max(scores) {
			legs = append(legs, g.leg)
		}
	}
	return legs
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
