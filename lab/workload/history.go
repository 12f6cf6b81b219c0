package workload

import (
	"math"
	"slices"
	"sort"
)

// History answers questions about a whole timeline: who was joined to whom, and what is scored.
// It is safe for concurrent use.
type History struct {
	w       *Workload
	moves   [][]move // per router, when its island changed; most routers never leave the mainland
	claims  [][]GenuineClaim
	forgers map[[2]int]bool // block, router
}

type move struct {
	at Millis
	to Island
}

// GenuineClaim is a claim made by a block's owner.
type GenuineClaim struct {
	At      Millis
	Holders []int
}

// NewHistory plays the timeline once.
func NewHistory(w *Workload) *History {
	h := &History{w: w, moves: make([][]move, len(w.Routers)), claims: make([][]GenuineClaim, len(w.Blocks)), forgers: map[[2]int]bool{}}
	for i, b := range w.Blocks {
		if len(b.Holders) > 0 {
			h.claims[i] = []GenuineClaim{{Holders: b.Holders}}
		}
	}
	state, steps := NewState(w), w.Steps()
	before, changed := state.Islands(), false
	for i, e := range steps {
		switch e.Do {
		case Claim, Rival:
			h.claims[e.Block] = append(h.claims[e.Block], GenuineClaim{At: e.At, Holders: []int{e.Router}})
		case Forge:
			h.forgers[[2]int{e.Block, e.Router}] = true
		}
		changed = state.Apply(e) || changed
		if !changed || i+1 < len(steps) && steps[i+1].At == e.At {
			continue
		}
		after := state.Islands()
		for r, island := range after {
			if island != before[r] {
				h.moves[r] = append(h.moves[r], move{e.At, island})
			}
		}
		before, changed = after, false
	}
	return h
}

// Island is where the router is once the events at that time have happened, and until when.
func (h *History) Island(router int, at Millis) (island Island, until Millis) {
	moves := h.moves[router]
	next := sort.Search(len(moves), func(i int) bool { return moves[i].at > at })
	island, until = Mainland, math.MaxInt
	if next > 0 {
		island = moves[next-1].to
	}
	if next < len(moves) {
		until = moves[next].at
	}
	return island, until
}

// JoinedUntil is the first moment from a time on at which a and b are not joined.
func (h *History) JoinedUntil(a, b int, from Millis) Millis {
	for from != math.MaxInt {
		islandA, untilA := h.Island(a, from)
		islandB, untilB := h.Island(b, from)
		if islandA != islandB || islandA == Nowhere {
			break
		}
		from = min(untilA, untilB)
	}
	return from
}

// Joined reports whether a and b are joined from a time up to, but not including, a later one.
func (h *History) Joined(a, b int, from, to Millis) bool { return h.JoinedUntil(a, b, from) >= to }

// Claims lists a block's genuine claims, oldest first.
func (h *History) Claims(block int) []GenuineClaim { return h.claims[block] }

// Genuine reports whether the router holds a genuine claim on the block that was made by that time.
func (h *History) Genuine(block, router int, at Millis) bool {
	return slices.ContainsFunc(h.claims[block], func(c GenuineClaim) bool {
		return c.At <= at && slices.Contains(c.Holders, router)
	})
}

// Forges reports whether the router ever forges the block.
func (h *History) Forges(block, router int) bool { return h.forgers[[2]int{block, router}] }

// Reachable reports whether the block is owed to a client throughout a window: it was claimed by the
// start, and each genuine claim made before the end has one holder joined to the client all along.
func (h *History) Reachable(block, client int, from, to Millis) bool {
	return h.ReachableUntil(block, client, from) >= to
}

// ReachableUntil is the end of the longest window from a time on in which the block is Reachable.
func (h *History) ReachableUntil(block, client int, from Millis) Millis {
	claims := h.claims[block]
	if len(claims) == 0 || claims[0].At > from || h.Forges(block, client) {
		return from
	}
	until := Millis(math.MaxInt)
	for _, c := range claims {
		longest := c.At
		for _, holder := range c.Holders {
			longest = max(longest, h.JoinedUntil(client, holder, from))
		}
		until = min(until, longest)
	}
	return until
}

// OnMainland reports whether the router is on the largest island throughout a window.
func (h *History) OnMainland(router int, from, to Millis) bool {
	island, until := h.Island(router, from)
	return island == Mainland && until >= to
}

// Scored reports whether the fetch counts.
func (h *History) Scored(f Fetch) bool {
	l := &h.w.Loads[f.Load]
	return l.Counts(f.At) && h.Reachable(f.Block, f.Client, f.At, f.At+l.Deadline)
}
