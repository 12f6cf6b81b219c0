package sim_test

import (
	"testing"

	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

func TestLinksThatAreGivenUpWithNoFaultAreCounted(t *testing.T) {
	t.Parallel()
	w := tiny(t, 12, 8000)
	w.Events = []workload.Event{{At: 2000, Do: workload.Cut, Link: 3}}
	run := play(t, w, sim.Options{Seed: 1, Workers: 1, Warm: true})
	if a := report.Build(run).Alarms; a.All != 2 || a.False != 0 {
		t.Errorf("one link was cut: %+v", a)
	}
	run.Workload.Events = nil
	if a := report.Build(run).Alarms; a.False != 2 || a.FalseLinks != 1 {
		t.Errorf("the workload does not tell of the cut: %+v", a)
	}
}
