package report

import (
	"testing"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

func TestTheLimitTakesTheQuickestPathAndAllOfTheHoldersLinks(t *testing.T) {
	link := func(a, b, delayMS int) workload.Link {
		d := workload.Direction{DelayUS: 1000 * delayMS, JitterUS: 5000, RateKbit: 4096}
		return workload.Link{A: a, B: b, AToB: d, BToA: d}
	}
	// Router 2 is the farthest reader, and its way through router 1 is quicker than its own link.
	for shared, want := range map[bool]Millis{false: 2*(10+20) + 50, true: 2*(10+20) + 100} {
		run, _ := flawless(t)
		w := run.Workload
		w.Routers, w.Observers, w.Events, w.SharedUplinks = w.Routers[:3], nil, nil, shared
		w.Links = []workload.Link{link(0, 1, 10), link(1, 2, 20), link(0, 2, 90)}
		for i := range w.Blocks {
			w.Blocks[i].Holders = []int{0}
		}
		run, journal := flawlessRunOf(w)
		journal.Saved, journal.Views, journal.Censuses = nil, nil, nil
		if got := Build(run).Limit; *got.Max != want {
			t.Errorf("shared uplinks %v: the limit is up to %d ms, want %d", shared, *got.Max, want)
		}
	}
}

func TestStartupAndCostAreSummedOverMachines(t *testing.T) {
	run, _ := flawless(t)
	for machine := range 10 {
		s := record.Startup{Connected: Millis(100 * (10 - machine)), Ready: 5000}
		if machine == 3 {
			s.Ready = record.Never
		}
		run.Journals = append(run.Journals, &record.Journal{
			Header: record.Header{Machine: 1 + machine}, Startups: []record.Startup{s},
			Samples: []record.Sample{{At: 1000, Load: &record.Load{RouterCPU: 2000, KernelCPU: 500, DiskWait: 0.25}}},
		})
	}
	r := Build(run)
	if c, ready := r.Startup.Connected, r.Startup.Ready; *c.P50 != 500 || *c.P90 != 900 || *c.Max != 1000 || *ready.P90 != 5000 || ready.Max != nil {
		t.Errorf("connected by %d, %d and %d ms; ready by %s and %s", *c.P50, *c.P90, *c.Max, show(ready.P90), show(ready.Max))
	}
	if c := r.Cost; c.KernelCores != 5 || show(c.MeanDiskWait) != "0.25" {
		t.Errorf("got %+v", c)
	}
}
