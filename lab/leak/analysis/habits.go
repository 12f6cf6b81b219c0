package analysis

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/observe"
)

// Habit is a fetch that an observer took as its reader's entry.
type Habit struct {
	Block claim.Address
	At    time.Duration
}

// Habits guesses, for each block that an observer guards, one fetch that its
// holder made, and nil for the others. Among the guests of the observers' entries, it
// takes the one whose leg comes from the same place as the holder's, and began with it.
func (e *Evidence) Habits() []*Habit {
	type reader struct {
		leg
		habit Habit
	}
	legs := e.inboundLegs()
	var readers []reader
	for _, log := range e.logs {
		seen := map[int32]bool{}
		for _, d := range log.Duties {
			visit := &log.Flows[d.Flow]
			if d.Kind != door.EntryVisit || d.ToGuard || visit.Parent == observe.NoParent || seen[visit.Parent] || visit.Back < smallestPage {
				continue
			}
			if l, ok := e.legOf(log, visit.Parent); ok && e.blockOf(d) != nil {
				seen[l.ID], readers = true, append(readers, reader{l, Habit{e.blockOf(d).address, d.At}})
			}
		}
	}
	openers := func(l leg) tally {
		first, odds, total := e.upstream(l, legs[l.door]), tally{}, 0.0
		for _, who := range e.suspects(first.crossing) {
			odds[who.router] = who.odds * byTurnIfPrompt(sample{turn: first.Turn}, who)
			total += odds[who.router]
		}
		for router := range odds {
			odds[router] /= total
		}
		return odds
	}
	places := each(readers, func(r reader) tally { return openers(r.leg) })
	return each(e.blocks, func(s *subject) *Habit {
		scores := tally{}
		for _, guarded := range e.guarded[s] {
			for router, odds := range openers(guarded) {
				for i, r := range readers {
					if shared := odds * places[i][router]; shared > 0 && r.Flow != guarded.Flow {
						scores[i] += shared * (0.01 + within(1+(r.Start-guarded.Start).Abs(), 0, longestApproach/4))
					}
				}
			}
		}
		if best := scores.best(); best != Nobody {
			return &readers[best].habit
		}
		return nil
	})
}
