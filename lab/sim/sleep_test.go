package sim_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

func tiny(t *testing.T, routers int, fetching workload.Millis) *workload.Workload {
	t.Helper()
	recipe := workload.NewRecipe(routers, 1)
	recipe.Fetching, recipe.Deadline, recipe.FaultsPerS, recipe.FetchesPerS = fetching, 15_000, 0, 0.5
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestDocumentsProseAndLaterPagesArriveWhole(t *testing.T) {
	t.Parallel()
	w := tiny(t, 10, 10_000)
	w.Loads[0].Reading = workload.Reading{Documents: 3, UniquePercent: 20, TextPercent: 50, Ramp: 2000, LaterPercent: 50, LaterAfter: 2000}
	r := report.Build(play(t, w, sim.Options{Ideal: true}))
	if first, later := r.Loads["main"], r.Loads["main/later"]; r.Err() != nil || first.Scored < 20 || later.Scored < 10 || first.Failed+later.Failed > 0 {
		t.Errorf("verdict %v; first pages %+v; later ones %+v", r.Err(), first, later)
	}
}

func TestARouterThatWakesWithStaleBeaconsFetchesThemAgain(t *testing.T) {
	t.Parallel()
	directoryBytes := func(stalePercent int) int64 {
		w := tiny(t, 10, 10_000)
		w.Events = []workload.Event{{Do: workload.Kill, Router: 3}, {At: 3000, Do: workload.Restart, Router: 3, Disk: workload.DiskKept, StalePercent: stalePercent}}
		r := report.Build(play(t, w, sim.Options{Ideal: true}))
		if r.Err() != nil || r.Loads["main"].Failed > 0 {
			t.Errorf("%d%% stale: verdict %v; fetches %+v", stalePercent, r.Err(), r.Loads["main"])
		}
		return *r.DirectoryBytes
	}
	if fresh, stale := directoryBytes(0), directoryBytes(100); stale < fresh+20*250 {
		t.Errorf("catching up took %d bytes with a fresh disk, and %d with over 20 stale beacons", fresh, stale)
	}
}

func TestARouterReadsAndServesAfterHoursOfSleep(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	const wake = 2 * 3600 * 1000
	w := tiny(t, 6, 10_000)
	w.Blocks = w.Blocks[:2]
	sleeper := w.Blocks[0].Holders[0]
	s := sim.New(w, sim.Options{Warmup: 15 * time.Second, Workers: 1})
	s.Schedule([]workload.Event{{Do: workload.Pause, Router: sleeper}, {At: wake, Do: workload.Resume, Router: sleeper}})
	arrived := 0
	for _, f := range []workload.Fetch{{Client: sleeper, Block: 1}, {Client: (sleeper + 1) % 6, Block: 0}} {
		f.At, f.Bytes = wake+1, page
		s.Fetch(f, workload.RepairLimit.Duration(), func(got record.Fetch) {
			if got.Wait != record.Never {
				arrived++
			}
		})
	}
	s.RunUntil(s.Time(wake + workload.RepairLimit + 2))
	if arrived != 2 {
		t.Errorf("%d of 2 pages arrived", arrived)
	}
}
