package workload_test

import (
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func TestFoldKeepsTheLoadAndTheHotBlocksRates(t *testing.T) {
	w, err := workload.Open("../../workloads/medium.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	w.Loads = w.Loads[:1]
	folded, err := workload.Parse(w.Fold(20, 50).Encode())
	if err != nil {
		t.Fatal(err)
	}
	count := func(w *workload.Workload) (all, first, last int) {
		for _, f := range w.Fetches() {
			if all, last = all+1, max(last, f.Block); f.Block == 0 {
				first++
			}
		}
		return all, first, last
	}
	all, first, _ := count(w)
	foldedAll, foldedFirst, last := count(folded)
	if foldedAll != all || foldedFirst < first*9/10 || foldedFirst > first*11/10 || last != 69 {
		t.Error(all, foldedAll, first, foldedFirst, last)
	}
}
