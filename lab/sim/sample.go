package sim

import (
	"math/rand/v2"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

// specialLoad is the most blocks that a load may range over and be followed whole.
const specialLoad = 1000

// Sample chooses the blocks to follow: all that an event or a special load
// touches, the hot most popular of each other load, and others more at random.
func Sample(w *workload.Workload, hot, others int, seed uint64) []int {
	chosen := make([]bool, len(w.Blocks))
	for _, b := range w.WatchedBlocks() {
		chosen[b] = true
	}
	for _, l := range w.Loads {
		count := min(hot, l.Blocks.Count)
		if l.Blocks.Count <= specialLoad && l.Blocks.Count < len(w.Blocks) {
			count = l.Blocks.Count
		}
		for b := range count {
			chosen[l.Blocks.First+b] = true
		}
	}
	sample := []int{}
	for _, b := range rand.New(rand.NewPCG(seed, 0)).Perm(len(chosen)) {
		if !chosen[b] && others > 0 {
			chosen[b] = true
			others--
		}
		if chosen[b] {
			sample = append(sample, b)
		}
	}
	slices.Sort(sample)
	return sample
}
