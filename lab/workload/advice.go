package workload

import (
	"cmp"
	"slices"
)

// busyKbit is what a load must ask of a block, on average, for its owner to count as busy. That is five pages a second.
const busyKbit = 2000

// BusyBlocks returns the blocks whose owners take wick's advice for a crowded site: none unless the workload is Advised.
// Each has the documents that its readers share, the smallest first. They follow from the loads' terms, and not from any fetch.
func (w *Workload) BusyBlocks() map[int][]Fetch {
	busy := map[int][]Fetch{}
	if !w.Advised {
		return busy
	}
	type asked struct{ load, block int }
	bytes := map[asked]int64{}
	for _, f := range w.Fetches() {
		bytes[asked{f.Load, f.Block}] += int64(f.Bytes)
	}
	for a, n := range bytes {
		if l := w.Loads[a.load]; 8*n >= busyKbit*int64(l.Stop()-l.Start) {
			busy[a.block] = nil
		}
	}
	for block := range busy {
		busy[block] = w.Documents(block)
	}
	return busy
}

// Documents returns those that a block's readers share, the smallest first.
func (w *Workload) Documents(block int) (all []Fetch) {
	for _, l := range w.Loads {
		if block < l.Blocks.First || block >= l.Blocks.First+l.Blocks.Count {
			continue
		}
		for _, size := range l.Sizes {
			for document := 1; document <= l.Documents && size.Weight > 0; document++ {
				for service := range w.Blocks[block].Services {
					f := Fetch{Block: block, Service: service, Bytes: size.Bytes, Document: document}
					f.Text = l.isText(f)
					all = append(all, f)
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Fetch) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return all
}
