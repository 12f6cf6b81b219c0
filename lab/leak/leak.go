// Package leak measures what a workload's observers learn about owners. Package
// analysis makes the guesses; this one holds the truth, and only scores them.
package leak

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/node"
	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/leak/analysis"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

// Results holds every analysis's score. Whatever could not be measured is nil.
type Results struct {
	Observers int `json:"observers"`
	// Naming is how often the first guess at a block's holder is right.
	Naming map[string]Naming `json:"naming"`
	// Linking is how often the guess at another block of the same holder is
	// right, for blocks that have one.
	Linking map[string]*Share `json:"linking"`
	// Owning is how well the observers tell their friends that hold a block from those that hold none.
	Owning map[string]*Separation `json:"owning"`
	// Messages is how well they tell a holder's routing message from anyone else's.
	Messages map[string]*Separation `json:"messages"`
}

// Naming is one analysis's score on the blocks of members who run no observer, and on some groups of them.
type Naming struct {
	All           *Share `json:"all"`
	Friends       *Share `json:"friends"` // some holder is an observer's friend
	Strangers     *Share `json:"strangers"`
	OneHolder     *Share `json:"one_holder"`
	TwoHolders    *Share `json:"two_holders"` // or more
	LargestHolder *Share `json:"largest_holder"`
}

// Named returns the share of blocks that each analysis names, and "blind".
func (r *Results) Named() map[string]float64 {
	named := map[string]float64{}
	for name, n := range r.Naming {
		if n.All != nil {
			named[name], named["blind"] = n.All.Value, n.All.Blind
		}
	}
	return named
}

// Evaluate runs every analysis. Addresses are by block, and zero for those that were not followed.
func Evaluate(w *workload.Workload, addresses []claim.Address, logs []*observe.Log) *Results {
	m := friendmap.New(w, node.LinkCost)
	t := newTruth(w, m, addresses)
	e := analysis.Pool(m, logs, t.addresses)

	traffic, named := e.MatchTraffic(), e.Routing()
	maps.Copy(named, e.Flows())
	maps.Copy(named, traffic.Guesses())
	named["traffic-uptime"] = e.Uptime(nil)
	// The one analysis that is told more than the logs: a bound for observers who see every outage.
	named["traffic-uptime-if-public"] = e.Uptime(outages(w))

	r := &Results{
		Observers: len(w.Observers), Messages: t.classify(e),
		Naming: map[string]Naming{}, Linking: map[string]*Share{}, Owning: map[string]*Separation{},
	}
	for name, guesses := range named {
		r.Naming[name] = t.naming(guesses)
	}
	for name, partners := range e.Partners(traffic) {
		r.Linking[name] = t.linking(partners)
	}
	for name, scores := range e.Ownership(named) {
		r.Owning[name] = t.owning(scores)
	}
	return r
}

// outages lists when each router was killed, paused or flapping.
func outages(w *workload.Workload) [][]analysis.Span {
	spans, state := make([][]analysis.Span, len(w.Routers)), workload.NewState(w)
	for _, e := range w.Steps() {
		wasUp := state.Up(e.Router)
		state.Apply(e)
		switch list := &spans[e.Router]; {
		case wasUp && !state.Up(e.Router):
			*list = append(*list, analysis.Span{From: e.At.Duration(), To: w.Duration.Duration() + time.Minute})
		case !wasUp && state.Up(e.Router):
			(*list)[len(*list)-1].To = e.At.Duration()
		}
	}
	return spans
}

// truth is who holds the blocks that are scored: those followed, and not of an observer's member.
type truth struct {
	addresses []claim.Address
	holders   [][]int
	held      map[int]int // how many of them each router holds
	isFriend  []bool      // of an observer
	// How many routers a blind guess picks from.
	friends, strangers int
}

func newTruth(w *workload.Workload, m *friendmap.Map, addresses []claim.Address) *truth {
	t := &truth{held: map[int]int{}, isFriend: make([]bool, len(w.Routers))}
	colluding := map[int]bool{}
	for _, o := range w.Observers {
		colluding[w.Routers[o]] = true
		for _, l := range m.Links[o] {
			t.isFriend[l.To] = true
		}
	}
	for r, member := range w.Routers {
		if !colluding[member] && t.isFriend[r] {
			t.friends++
		} else if !colluding[member] {
			t.strangers++
		}
	}
	history := workload.NewHistory(w)
	for block, address := range addresses {
		var holders []int
		for _, c := range history.Claims(block) {
			holders = append(holders, c.Holders...)
		}
		if address == (claim.Address{}) || len(holders) == 0 || colluding[w.Routers[holders[0]]] {
			continue
		}
		t.addresses, t.holders = append(t.addresses, address), append(t.holders, holders)
		for _, h := range holders {
			t.held[h]++
		}
	}
	return t
}

func (t *truth) naming(guesses analysis.Guesses) Naming {
	largest := -1
	for _, router := range slices.Sorted(maps.Keys(t.held)) {
		if t.held[router] > t.held[largest] {
			largest = router
		}
	}
	// A group's blind guess knows the group, and so picks among fewer routers.
	group := func(candidates int, includes func(holders []int) bool) *Share {
		var trials []trial
		for i, holders := range t.holders {
			if includes(holders) {
				trials = append(trials, trial{holders[0], slices.Contains(holders, guesses[i]), float64(len(holders)) / float64(candidates)})
			}
		}
		return shareOf(trials)
	}
	befriended := func(holders []int) bool {
		return slices.ContainsFunc(holders, func(h int) bool { return t.isFriend[h] })
	}
	everyone := t.friends + t.strangers
	return Naming{
		All:           group(everyone, func([]int) bool { return true }),
		Friends:       group(t.friends, befriended),
		Strangers:     group(t.strangers, func(holders []int) bool { return !befriended(holders) }),
		OneHolder:     group(everyone, func(holders []int) bool { return len(holders) == 1 }),
		TwoHolders:    group(everyone, func(holders []int) bool { return len(holders) > 1 }),
		LargestHolder: group(everyone, func(holders []int) bool { return slices.Contains(holders, largest) }),
	}
}

func (t *truth) linking(partners analysis.Guesses) *Share {
	var trials []trial
	for i, holders := range t.holders {
		if siblings := t.held[holders[0]] - 1; siblings > 0 {
			hit := partners[i] != analysis.Nobody && slices.Contains(t.holders[partners[i]], holders[0])
			trials = append(trials, trial{holders[0], hit, float64(siblings) / float64(len(t.holders)-1)})
		}
	}
	return shareOf(trials)
}

func (t *truth) owning(scores map[int]float64) *Separation {
	var cases []scored
	for router, score := range scores {
		cases = append(cases, scored{router, score, t.held[router] > 0})
	}
	return separationOf(cases)
}
