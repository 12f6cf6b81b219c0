package place

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/workload"
)

func TestPlacementIsEvenLocalAndRepeatable(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		file     string
		machines int
		crossing float64
	}{{"medium.json.gz", 4, 0.35}, {"lanternwick-steady.json.gz", 120, 0.3}} {
		w, err := workload.Open("../../workloads/" + c.file)
		if err != nil {
			t.Fatal(err)
		}
		p := Routers(w, c.machines)
		counts := make([]int, c.machines)
		for _, m := range p.Machine {
			counts[m]++
		}
		t.Logf("%s: %.2f crosses, busiest %.2f, %d to %d routers a machine", c.file, p.Crossing, p.Busiest, slices.Min(counts), slices.Max(counts))
		if p.Crossing > c.crossing || p.Busiest > 1.4 || slices.Max(counts)*c.machines > len(w.Routers)*115/100 || slices.Min(counts) == 0 {
			t.Errorf("%s is badly placed", c.file)
		}
		if c.machines < 10 && !slices.Equal(p.Machine, Routers(w, c.machines).Machine) {
			t.Errorf("%s is placed differently the second time", c.file)
		}
	}
}

func TestARingKeepsItsBridgesInsideMachinesAndSaysWhatCannotFit(t *testing.T) {
	w, err := workload.Open("../../workloads/islands-600.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	const machines = 8
	p, traffic := Routers(w, machines), newGraph(w, estimate(w), machines).traffic
	split := 0
	for _, link := range sortedBy(len(traffic), func(i int) float64 { return -traffic[i] })[:20] {
		if l := w.Links[link]; p.Machine[l.A] != p.Machine[l.B] {
			split++
		}
	}
	most := slices.Max(p.SentMbit)
	if split > machines || p.Crossing > 0.3 {
		t.Errorf("%d of the 20 heaviest links cross; %v", split, p)
	}
	if p.Fits(most) != nil || p.Fits(0) != nil || p.Fits(most*0.9) == nil {
		t.Errorf("wrong verdict on limits near %.0f Mbit/s", most)
	}
}
