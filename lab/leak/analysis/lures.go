package analysis

import (
	"maps"
	"slices"
	"time"
)

// Lure is what a site knows when its page has made a reader fetch many things
// at once: when, and the size of each, which the site chose.
type Lure struct {
	At    time.Duration
	Sizes []int
}

const (
	// lureWindow is how long after a lure its sessions may begin.
	lureWindow = 600 * time.Millisecond
	// maxOverhead bounds what the protocols add to a small document.
	maxOverhead = 1024
	// legShare is how many of a lure's sessions a leg must carry to be taken for the reader's.
	legShare = 0.5
)

// Lured names the reader of each lure in several ways.
func (e *Evidence) Lured(lures []Lure) map[string]Guesses {
	overheads := e.overheads(lures)
	type traces struct{ legs, opens []sample }
	found := each(lures, func(l Lure) (t traces) {
		counts := map[crossing]int{}
		for _, p := range e.passagesBetween(l.At, l.At+lureWindow) {
			if !slices.ContainsFunc(overheads, func(overhead int) bool { return slices.Contains(l.Sizes, int(p.Back)-overhead) }) {
				continue
			}
			if p.leg == nil {
				t.opens = addSample(t.opens, p.sample())
			} else {
				t.legs = addSample(t.legs, p.sample())
				counts[p.crossing]++
			}
		}
		t.legs = slices.DeleteFunc(t.legs, func(s sample) bool { return float64(counts[s.crossing]) < legShare*float64(len(l.Sizes)) })
		return t
	})
	// The first observer on the reader's leg is nearest to the reader.
	legs := each(found, func(t traces) []sample {
		if len(t.legs) > 0 {
			return t.legs[:1]
		}
		return e.pastGuard(t.opens)
	})
	guesses := e.openers("site-", legs)
	guesses["site-opens"] = each(found, func(t traces) int { return e.intersect(t.opens, byTurnIfClose).best() })
	return guesses
}

// byTurnIfClose allows for the queues that a lure's own sessions build.
func byTurnIfClose(s sample, who suspect) float64 {
	return 0.02 + within(s.turn, who.rtt-pathBlur/2, who.rtt+pathBlur)
}

// overheads learns how many bytes a flow carries besides its document: the differences that stand far above the rest.
func (e *Evidence) overheads(lures []Lure) []int {
	const learnFrom = 50
	counts := tally{}
	for _, l := range lures[:min(len(lures), learnFrom)] {
		for _, p := range e.passagesBetween(l.At, l.At+lureWindow) {
			for _, size := range l.Sizes {
				if more := int(p.Back) - size; 0 < more && more < maxOverhead {
					counts[more]++
				}
			}
		}
	}
	highest := counts[counts.best()]
	maps.DeleteFunc(counts, func(_ int, count float64) bool { return count < highest/4 })
	return slices.Sorted(maps.Keys(counts))
}
