package analysis

import (
	"math"
	"time"
)

// mark is what a site that runs its own guard learns of a visitor: its entry, and how
// long it took to acknowledge the page.
type mark struct {
	entry     int
	roundTrip time.Duration
}

// marks finds the mark of each visit, which the site knows by its time and by the size that it chose.
func (e *Evidence) marks(visits []Visit) []mark {
	const window = 3 * time.Second
	return each(visits, func(v Visit) mark {
		for _, flows := range e.straight {
			for _, f := range flows {
				if more := int(f.Onward) - v.Bytes; v.At <= f.Start && f.Start < v.At+window && 0 < more && more < maxOverhead {
					return mark{f.door, f.Reply}
				}
			}
		}
		return mark{entry: Nobody}
	})
}

// Recognise picks, for each visit to one site, the likeliest of its candidates among the visits to
// another. It does so by the entry alone, and by the round trip too.
func (e *Evidence) Recognise(first, second []Visit, candidates func(visit int) []int) map[string]Guesses {
	known, seen := e.marks(first), e.marks(second)
	guesses := map[string]Guesses{}
	for name, weight := range map[string]float64{"pair-entry": 0, "pair-timed": 1} {
		for i, m := range known {
			best, least := Nobody, math.Inf(1)
			for _, other := range candidates(i) {
				if miss := weight * (seen[other].roundTrip - m.roundTrip).Abs().Seconds(); seen[other].entry == m.entry && miss < least {
					best, least = other, miss
				}
			}
			guesses[name] = append(guesses[name], best)
		}
	}
	return guesses
}
