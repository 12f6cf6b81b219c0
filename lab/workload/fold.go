package workload

import (
	"math"
	"slices"
)

// Fold returns w with the same traffic on fewer blocks, so that a simulator can
// carry all of it. The hot most popular blocks of each load keep their rates.
// The fetches of the rest become a load of their own, spread evenly over the
// next standIns blocks, which makes those busier than any block they stand for.
func (w *Workload) Fold(hot, standIns int) *Workload {
	folded := *w
	folded.Name, folded.Loads = w.Name+"-folded", nil
	for _, l := range w.Loads {
		if l.Blocks.Count <= hot+standIns {
			folded.Loads = append(folded.Loads, l)
			continue
		}
		var kept, all float64
		for k := range l.Blocks.Count {
			if all += math.Pow(float64(k+1), -l.Zipf); k < hot {
				kept = all
			}
		}
		head, tail := l, l
		head.Name, head.Blocks.Count, head.PerS = l.Name+"-hot", hot, int(math.Round(float64(l.PerS)*kept/all))
		tail.Name, tail.Blocks, tail.PerS = l.Name+"-rest", BlockRange{l.Blocks.First + hot, standIns}, l.PerS-head.PerS
		tail.Zipf, tail.Seed = 0, ^l.Seed&math.MaxUint32
		folded.Loads = append(folded.Loads, head, tail)
	}
	folded.Loads = slices.DeleteFunc(folded.Loads, func(l Load) bool { return l.PerS == 0 })
	return &folded
}
