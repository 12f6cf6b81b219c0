package analysis

import (
	"cmp"
	"maps"
	"slices"
)

// leastTalks is how many sessions two legs must share.
const leastTalks = 4

// talk is two legs that carry the same sessions, as those of a block's two holders do.
type talk struct {
	ends     [2]tally // the odds of the routers that may have opened each
	sessions int
}

// Talks is the legs that observers have matched with each other, by time and volume. That takes no link, and no part as a door.
type Talks []talk

// Talks matches the sessions that guests started with those that doors brought to guests.
func (t *Traffic) Talks() (talks Talks) {
	e, shared := t.e, map[[2]crossing]int{}
	for _, p := range e.passages {
		if p.leg != nil && p.Back >= smallestPage {
			for _, b := range t.branches.fitting(p.Flow) {
				if b.leg.door != p.door {
					shared[[2]crossing{p.crossing, b.leg.crossing}]++
				}
			}
		}
	}
	maps.DeleteFunc(shared, func(_ [2]crossing, sessions int) bool { return sessions < leastTalks })
	for _, legs := range slices.SortedFunc(maps.Keys(shared), func(a, b [2]crossing) int { return cmp.Or(a[0].compare(b[0]), a[1].compare(b[1])) }) {
		talks = append(talks, talk{[2]tally{e.guests(legs[0]), e.guests(legs[1])}, shared[legs]})
	}
	return talks
}

func (c crossing) compare(other crossing) int {
	return cmp.Or(c.friend-other.friend, c.observer-other.observer, c.door-other.door)
}

// guests returns the odds of each router that may have opened a first leg.
func (e *Evidence) guests(c crossing) tally {
	odds, suspects := tally{}, e.suspects(c)
	for _, who := range suspects {
		odds[who.router] = who.odds * e.ifGuest(untimed)(sample{crossing: c}, who) / float64(len(suspects))
	}
	return odds
}

// Pairs returns the best guess at the two routers of each talk.
func (talks Talks) Pairs() (pairs [][2]int) {
	for _, t := range talks {
		pairs = append(pairs, [2]int{t.ends[0].best(), t.ends[1].best()})
	}
	return pairs
}

// PartnerOf names the router that talks with one that is known to be a holder.
func (talks Talks) PartnerOf(holder int) int {
	scores := tally{}
	for _, t := range talks {
		for side, end := range t.ends {
			if end[holder] > 0 {
				for router, odds := range t.ends[1-side] {
					scores[router] += end[holder] * odds * float64(t.sessions)
				}
			}
		}
	}
	delete(scores, holder)
	return scores.best()
}
