package analysis

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/lab/observe"
)

// Partners guesses, for each block, another with the same owner. The guesses
// are indexes of blocks. Call Routing first.
func (e *Evidence) Partners(traffic *Traffic) map[string]Guesses {
	changes := each(e.blocks, e.changes)
	timeline := e.newTimeline(changes)
	together := make(Guesses, len(e.blocks))
	for block, times := range changes {
		scores := tally{}
		timeline.match(times, noticing, scores)
		together[block] = e.partnerOf(block, scores)
	}
	return map[string]Guesses{
		"routing-heralds": sharing(e, each(e.blocks, func(s *subject) (routers []int) {
			for _, d := range s.editions {
				routers = append(routers, d.heralds...)
			}
			return routers
		})),
		"routing-together": together,
		"routing-entered": sharing(e, each(e.blocks, func(s *subject) (routers []int) {
			for _, d := range s.editions {
				routers = append(routers, d.entered)
			}
			return slices.DeleteFunc(routers, func(r int) bool { return r == Nobody })
		})),
		"flows-guard":   sharing(e, each(e.blocks, func(s *subject) []leg { return e.guarded[s] })),
		"traffic-guard": sharing(e, traffic.guards),
		"traffic-leg": sharing(e, each(traffic.samples, func(samples []sample) (crossings []crossing) {
			for _, s := range samples {
				crossings = append(crossings, s.crossing)
			}
			return crossings
		})),
	}
}

// partnerOf returns the best block but one. Ties are broken anew for each block of each run,
// or lucky favourites would make many guesses right, and the same ones under every seed.
func (e *Evidence) partnerOf(block int, t tally) int {
	delete(t, block)
	salt := binary.BigEndian.Uint64(e.blocks[block].address[:])
	for other := range t {
		t[other] += 1e-9 * rand.New(rand.NewPCG(salt, uint64(other))).Float64()
	}
	return t.best()
}

// sharing pairs each block with the one that shares most of its marks, rare ones counting more.
func sharing[Mark comparable](e *Evidence, marks [][]Mark) Guesses {
	bearers := map[Mark][]int{}
	for block, list := range marks {
		for _, mark := range list {
			bearers[mark] = append(bearers[mark], block)
		}
	}
	partners := make(Guesses, len(marks))
	for block, list := range marks {
		scores := tally{}
		for _, mark := range list {
			for _, other := range bearers[mark] {
				scores[other] += 1 + 1/float64(len(bearers[mark]))
			}
		}
		partners[block] = e.partnerOf(block, scores)
	}
	return partners
}

// Ownership scores the observers' friends by how much they look like owners of anything.
func (e *Evidence) Ownership(named map[string]Guesses) map[string]map[int]float64 {
	blamed := func(guesses Guesses) map[int]float64 {
		scores := map[int]float64{}
		for _, log := range e.logs {
			for _, l := range e.m.Links[log.Router] {
				if !e.observer[l.To] {
					scores[l.To] = 0
				}
			}
		}
		for _, router := range guesses {
			if _, isFriend := scores[router]; isFriend {
				scores[router]++
			}
		}
		return scores
	}
	bytes, branches := e.legActivity()
	return map[string]map[int]float64{
		"routing-fit": blamed(named["routing-fit"]), "routing-first": blamed(named["routing-first"]),
		"flows-leg-bytes": bytes, "flows-leg-branches": branches,
		"traffic-volume": blamed(named["traffic-volume"]),
	}
}

// legActivity measures what is sent on the legs that come from each friend: the
// most bytes on any one, and the branches started by their openers. It covers
// only friends whose route to a near door passes the observer.
func (e *Evidence) legActivity() (bytes, branches map[int]float64) {
	bytes, branches = map[int]float64{}, map[int]float64{}
	for _, log := range e.logs {
		started := map[int32]float64{}
		for _, f := range log.Flows {
			if f.Parent != observe.NoParent && f.Inbound {
				started[f.Parent]++
			}
		}
		for i := range log.Flows {
			if l, ok := e.legOf(log, int32(i)); ok && !e.observer[l.friend] && e.tree(l.door).RTT[l.friend] < e.radii[l.door] {
				bytes[l.friend], branches[l.friend] = max(bytes[l.friend], float64(l.Onward)), max(branches[l.friend], started[l.ID])
			}
		}
	}
	return bytes, branches
}
