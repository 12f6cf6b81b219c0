package workload

import (
	"slices"
	"time"
)

// Delay makes every link take longer, in each direction.
func (w *Workload) Delay(more time.Duration) {
	for i := range w.Links {
		w.Links[i].AToB.DelayUS += int(more.Microseconds())
		w.Links[i].BToA.DelayUS += int(more.Microseconds())
	}
}

// Mix makes a percentage of every load's documents one size. They take the place of the smallest.
func (w *Workload) Mix(bytes, percent int) {
	for i := range w.Loads {
		sizes, total := slices.Clone(w.Loads[i].Sizes), 0
		for k := range sizes {
			total += sizes[k].Weight
			sizes[k].Weight *= 100
		}
		slices.SortStableFunc(sizes, func(a, b Size) int { return a.Bytes - b.Bytes })
		for k, owed := 0, total*percent; k < len(sizes); k++ {
			taken := min(owed, sizes[k].Weight)
			sizes[k].Weight, owed = sizes[k].Weight-taken, owed-taken
		}
		w.Loads[i].Sizes = slices.Concat(sizes, []Size{{Bytes: bytes, Weight: total * percent}})
	}
}
