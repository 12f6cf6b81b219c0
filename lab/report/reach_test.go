package report

import (
	"testing"

	"lanternwick.org/wick/lab/workload"
	"lanternwick.org/wick/lab/workload/worktest"
)

func TestPagesWithNoPathAreToldFromThoseThatFailed(t *testing.T) {
	// With these asleep, routers 3 and 4 count as the mainland, and 0 and 7 as an island.
	w := worktest.Funnel()
	for _, r := range []int{1, 2, 5, 6} {
		w.Events = append(w.Events, workload.Event{Do: workload.Kill, Router: r})
	}
	w.Blocks = []workload.Block{{Services: 1, Holders: []int{0}}, {Services: 1, Holders: []int{3}}, {Services: 1, Holders: []int{1}}}
	w.Loads[0].Blocks.Count, w.Loads[0].PerS = 3, 30
	run, j := flawlessRunOf(w)
	j.Saved, j.Views = nil, nil
	want, joined, stranded := Reach{}, 0, 0
	for _, f := range w.Fetches() {
		switch side, awake := map[int]int{0: 0, 7: 0, 3: 1, 4: 1}[f.Client]; {
		case !awake:
			want.ReaderAway.Pages++
		case f.Block == 2:
			want.HolderAway.Pages++
		case f.Block != side:
			want.Apart.Pages++
		default:
			if joined++; side == 0 { // the planted fault: an island serves nothing
				stranded++
				j.Fetches[f.ID].Received = 0
			}
		}
	}
	got := *Build(run).Reach
	if got.Joined.Scored != joined || got.Joined.Failed != stranded || got.InIslands.Scored != stranded || got.InIslands.Failed != stranded || stranded == 0 {
		t.Errorf("%d were joined and %d stranded, but it says %+v and %+v", joined, stranded, got.Joined, got.InIslands)
	}
	if got.Joined, got.InIslands = nil, nil; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
