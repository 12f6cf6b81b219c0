package run

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
	"lanternwick.org/wick/lab/workload/worktest"
)

// bothWays plays a workload with real routers, and in the simulator.
func bothWays(t *testing.T, options Options) (real, simulated *record.Run) {
	t.Helper()
	dir, mesh := t.TempDir(), sim.New(options.Workload, sim.Options{Legs: options.Legs, Warmup: 15 * time.Second, WatchRoutes: true, Workers: 1})
	if err := mesh.Play(t.Context(), dir, sim.Script{}); err != nil {
		t.Fatal(err)
	}
	if err := Play(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	read := func(dir string) *record.Run {
		run, err := record.Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		return run
	}
	return read(options.Out), read(dir)
}

func TestRealAndSimulatedRoutersFillASharedUplinkAlike(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w := worktest.Funnel()
	w.SharedUplinks = true
	options := optionsFor(t, w, "wick")
	options.Legs, options.Observed = new(0), nil
	real, simulated := bothWays(t, options)
	got, want := worktest.DeliveredShare(real), worktest.DeliveredShare(simulated)
	t.Logf("real routers delivered %.2f times the uplink, and simulated ones %.2f", got, want)
	if math.Abs(got-want) > 0.2 {
		t.Error("they differ")
	}
}

func TestARouterAilsAndRecoversInRealAndSimulatedRuns(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	for _, do := range []workload.Action{workload.Stutter, workload.Narrow} {
		t.Run(string(do), func(t *testing.T) {
			t.Parallel()
			options := optionsFor(t, worktest.Ailing(do), "wick")
			options.Observed = nil
			real, simulated := bothWays(t, options)
			for _, run := range []*record.Run{real, simulated} {
				during, after := worktest.MedianWait(run, 0, worktest.Recovery/2), worktest.MedianWait(run, 3*worktest.Recovery/2, 2*worktest.Recovery)
				t.Logf("%s: pages took %d ms while it ailed, and %d ms afterwards", run.Journals[0].Header.Source, during, after)
				if err := report.Build(run).Err(); during < 2000 || after > during/3 || err != nil {
					t.Errorf("that shows no ailment or no recovery, or the verdict is %v", err)
				}
			}
			// A real router may give a link up because its machine is starved.
			if alarms := report.Build(simulated).Alarms; alarms.False > 0 {
				t.Errorf("an ailment is not taken for a fault: %+v", alarms)
			}
		})
	}
}

func TestRealRoutersKeepTheHistoryThatGoesWithHours(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	const sleeper = 6
	w := ring(8000, workload.Event{Do: workload.Kill, Router: sleeper})
	w.Hours = []workload.Hours{{Router: sleeper, Wakes: workload.Day / 2, Awake: workload.Day / 3}} // it left four hours ago
	w.Loads[0].Deadline = 20_000
	options := optionsFor(t, w, "wick")
	m := newMachine(options)
	if err := m.run(t.Context()); err != nil {
		t.Fatal(err)
	}
	if r, err := report.Write(options.Out); err != nil || r.Err() != nil || r.Reach.Joined.Failed > 0 || r.Reach.ReaderAway.Pages == 0 {
		t.Fatalf("%v; %+v", err, r)
	}
	state, err := os.ReadFile(filepath.Join(m.routers[1].dir, hidingFile))
	if err != nil {
		t.Fatal(err)
	}
	got, routers := map[int]census.Known{}, m.doorRouters()
	if _, err := node.ReviseMemory(state, func(memory *census.Memory) {
		for _, k := range memory.Known {
			got[routers[k.Door]] = k
		}
	}); err != nil || got[sleeper].Missed != 24 || got[2].Lasted != 7*144 {
		t.Errorf("after the run, a router remembers %+v (%v)", got, err)
	}
}
