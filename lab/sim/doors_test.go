package sim_test

import (
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/sim"
)

func TestRoutersCanBeginWithAnotherRunsGuardsAndEntries(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := tiny(t, 12, 1000)
	drawn := func(run *record.Run) (first [12][2]int) {
		for _, d := range run.Journals[0].Doors {
			if d.At <= 0 && len(d.Guards) > 0 && len(d.Entries) > 0 {
				first[d.Router] = [2]int{d.Guards[0].Door(), d.Entries[0].Door()}
			}
		}
		return first
	}
	other := play(t, w, sim.Options{Seed: 1, Ideal: true})
	if drawn(other) == drawn(play(t, w, sim.Options{Seed: 2, Ideal: true})) {
		t.Fatal("two seeds draw alike")
	}
	if got := drawn(play(t, w, sim.Options{Seed: 2, Ideal: true, Configure: sim.DrawAsIn(other)})); got != drawn(other) {
		t.Errorf("got %v, want %v", got, drawn(other))
	}
}
