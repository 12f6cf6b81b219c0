package analysis

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// timeline is the events of many numbered things, in order.
type timeline struct {
	events []event
	counts []int
	length time.Duration
}

type event struct {
	at  time.Duration
	who int
}

func (e *Evidence) newTimeline(times [][]time.Duration) *timeline {
	t := &timeline{length: e.until}
	for who, list := range times {
		t.counts = append(t.counts, len(list))
		for _, at := range list {
			t.events = append(t.events, event{at, who})
		}
	}
	slices.SortStableFunc(t.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return t
}

// match scores each thing by how much more often than chance one of its events
// comes shortly before one of the given times.
func (t *timeline) match(times []time.Duration, before time.Duration, into tally) {
	hits, lastHit := map[int]float64{}, map[int]int{}
	for i, at := range times {
		first := sort.Search(len(t.events), func(i int) bool { return t.events[i].at >= at-before })
		for _, event := range t.events[first:] {
			if event.at > at+noticing {
				break
			}
			if lastHit[event.who] != i+1 {
				hits[event.who]++
				lastHit[event.who] = i + 1
			}
		}
	}
	for who, k := range hits {
		chance := -math.Expm1(-float64(t.counts[who]) * float64(before+noticing) / float64(t.length))
		if n := float64(len(times)); k/n > chance {
			into[who] = max(into[who], binomialEvidence(k, n, chance))
		}
	}
}

// binomialEvidence is the log of how much likelier k hits in n tries are at
// their own rate than by chance.
func binomialEvidence(k, n, chance float64) float64 {
	evidence := k * math.Log(k/n/chance)
	if k < n {
		evidence += (n - k) * math.Log((1-k/n)/(1-chance))
	}
	return evidence
}
