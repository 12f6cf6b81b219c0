package report

import (
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func TestPagesAreDividedByHowLongARouterHasAiled(t *testing.T) {
	const from, to = 100_000, 200_000
	run, _ := flawless(t)
	w := run.Workload
	w.Events = []workload.Event{{At: from, Do: workload.Narrow, Router: killedRouter, RateKbit: 300}, {At: to, Do: workload.Recover, Router: killedRouter}}
	run, j := flawlessRunOf(w)
	for _, f := range w.Fetches() {
		if f.At >= from && f.At < from+workload.RepairLimit {
			j.Fetches[f.ID].Wait = 9000
		} else if f.At >= from && f.At < to {
			j.Fetches[f.ID].Wait = 4000
		}
	}
	a := Build(run).Ailing
	if a.Routers != 1 || *a.Healthy.Max != 500 || *a.Onset.P50 != 9000 || *a.Lasting.P50 != 4000 || *a.Lasting.Max != 4000 {
		t.Errorf("healthy %+v, onset %+v, lasting %+v", a.Healthy, a.Onset, a.Lasting)
	}
}
