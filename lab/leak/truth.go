package leak

import (
	"maps"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/leak/analysis"
	"lanternwick.org/wick/lab/workload"
)

// truth is who holds the blocks that are scored: those followed, and not of an observer's member.
type truth struct {
	addresses []claim.Address
	others    []claim.Address // followed, and not scored
	holders   [][]int
	colludes  []bool      // by router
	held      map[int]int // how many of them each router holds
	isFriend  []bool      // of an observer
	busy      []bool      // by router
	legKbit   []int       // by router, the narrowest line on the way to its guard, or 0
	feltLine  []int       // likewise, see analysis.Evidence.FeltLine
	// How many routers a blind guess picks from.
	friends, strangers int
}

func newTruth(run Run, m *friendmap.Map) *truth {
	w := run.Workload
	t := &truth{held: map[int]int{}, isFriend: make([]bool, len(w.Routers))}
	colluding := map[int]bool{}
	for _, o := range w.Observers {
		colluding[w.Routers[o]] = true
		for _, l := range m.Links[o] {
			t.isFriend[l.To] = true
		}
	}
	for r, member := range w.Routers {
		t.colludes = append(t.colludes, colluding[member])
		if !colluding[member] && t.isFriend[r] {
			t.friends++
		} else if !colluding[member] {
			t.strangers++
		}
	}
	history := workload.NewHistory(w)
	for block, address := range run.Addresses {
		var holders []int
		for _, c := range history.Claims(block) {
			holders = append(holders, c.Holders...)
		}
		if address == (claim.Address{}) || len(holders) == 0 {
			continue
		}
		if _, listed := slices.BinarySearch(run.Sought, block); t.colludes[holders[0]] || run.Sought != nil && !listed {
			t.others = append(t.others, address)
			continue
		}
		t.addresses, t.holders = append(t.addresses, address), append(t.holders, holders)
		for _, h := range holders {
			t.held[h]++
		}
	}
	return t
}

func (t *truth) naming(guesses analysis.Guesses, into *[groupCount][]trial) {
	largest := -1
	for _, router := range slices.Sorted(maps.Keys(t.held)) {
		if t.held[router] > t.held[largest] {
			largest = router
		}
	}
	for i, holders := range t.holders {
		// A group's blind guess knows the group, and so picks among fewer routers.
		add := func(group, candidates int) {
			into[group] = append(into[group], trial{
				cluster: holders[0], hit: slices.Contains(holders, guesses[i]), blind: float64(len(holders)) / float64(candidates),
			})
		}
		everyone := t.friends + t.strangers
		add(groupAll, everyone)
		if slices.ContainsFunc(holders, func(h int) bool { return t.isFriend[h] }) {
			add(groupFriends, t.friends)
		} else {
			add(groupStrangers, t.strangers)
		}
		if len(holders) == 1 {
			add(groupOneHolder, everyone)
		} else {
			add(groupTwoHolders, everyone)
		}
		if slices.Contains(holders, largest) {
			add(groupLargestHolder, everyone)
		}
		if slices.ContainsFunc(holders, func(h int) bool { return t.busy[h] }) {
			add(groupBusy, everyone)
		}
	}
}

func (t *truth) linking(partners analysis.Guesses) (trials []trial) {
	for i, holders := range t.holders {
		if siblings := t.held[holders[0]] - 1; siblings > 0 {
			hit := partners[i] != analysis.Nobody && slices.Contains(t.holders[partners[i]], holders[0])
			trials = append(trials, trial{holders[0], hit, float64(siblings) / float64(len(t.holders)-1)})
		}
	}
	return trials
}
