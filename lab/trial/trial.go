// Package trial judges how honest members fare beside hostile routers. The
// simulator and real processes play the same Plan, and are judged alike.
package trial

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/workload"
)

// targets is how many of the most fetched blocks are forged or flooded.
const targets = 20

// Plan is a workload in which the suspects misbehave from time 0.
type Plan struct {
	Workload *workload.Workload
	Misdeed  hostile.Misdeed
	Suspects []int
	Size     int // only documents of so many bytes are fetched
}

// Suspects chooses routers to be hostile. One alone is the best connected.
func Suspects(w *workload.Workload, count int, seed uint64) []int {
	order, ends := rand.New(rand.NewPCG(seed, 1)).Perm(len(w.Routers)), w.Ends()
	if count == 1 {
		slices.SortStableFunc(order, func(a, b int) int {
			return cmp.Or(len(ends[b])-len(ends[a]), workload.UplinkKbit(ends[b])-workload.UplinkKbit(ends[a]))
		})
	}
	return order[:count]
}

// Hostile reports whether a router is one of the suspects.
func (p *Plan) Hostile(router int) bool { return slices.Contains(p.Suspects, router) }

// Targets picks, among the blocks that exist, those that the suspects aim at.
func (p *Plan) Targets(blocks []int) []int {
	honest := slices.DeleteFunc(slices.Clone(blocks), func(block int) bool {
		holders := p.Workload.Blocks[block].Holders
		return len(holders) == 0 || p.Hostile(holders[0])
	})
	return honest[:min(len(honest), targets)]
}

// Fetches lists those to be made of the blocks that exist, which are in ascending order.
func (p *Plan) Fetches(blocks []int) []workload.Fetch {
	return slices.DeleteFunc(p.Workload.Fetches(), func(f workload.Fetch) bool {
		_, exists := slices.BinarySearch(blocks, f.Block)
		return !exists || f.Bytes != p.Size
	})
}

// withoutSuspects is the history that the workload would have if they were dead throughout.
func (p *Plan) withoutSuspects() *workload.History {
	w := *p.Workload
	w.Events = slices.DeleteFunc(slices.Clone(w.Events), func(e workload.Event) bool {
		return e.Do == workload.Restart && p.Hostile(e.Router)
	})
	for _, router := range p.Suspects {
		w.Events = slices.Insert(w.Events, 0, workload.Event{Do: workload.Kill, Router: router})
	}
	return workload.NewHistory(&w)
}
