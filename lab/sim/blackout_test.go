package sim_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

func TestABlackoutLosesNothingAndPagesAreNormalAMinuteLater(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := tiny(t, 20, 90_000)
	w.Notices, w.Loads[0].PerS = 1000, 3
	w.AddBlackout(workload.Blackout{Percent: 30, At: 10_000, Back: 15_000, StalePercent: 20})
	r := report.Build(play(t, w, sim.Options{Ideal: true, Workers: 1}))
	if err := r.Err(); err != nil || r.ClaimsSaved.Scored < 2 {
		t.Fatalf("verdict %v; claims %+v", err, r.ClaimsSaved)
	}
	b := r.Blackout
	if b.Routers != 6 || b.Back != 15_000 || b.After.Scored < 20 || r.Loads["main"].Failed > 0 || *b.After.Max > 2**b.Before.Max {
		t.Errorf("%+v: pages took up to %d ms before, and %d after; in all %+v", b, *b.Before.Max, *b.After.Max, r.Loads["main"])
	}
	for disk, lacked := range map[workload.Disk]int64{workload.DiskOld: 200, workload.DiskEmpty: 1000} {
		got, least := r.Returns[disk], lacked*claim.MaxRecordSize
		if c := got.Most; got.FirstPage.Failed > 0 || c.DirectoryIn < least || c.DirectoryIn > 5*least || c.In < c.DirectoryIn {
			t.Errorf("an %s disk lacked about %d bytes: %+v", disk, least, c)
		}
	}
}

func TestUpkeepCountsNeitherTheWarmUpNorFetches(t *testing.T) {
	t.Parallel()
	w := tiny(t, 10, 10_000)
	idle := func() sim.Upkeep {
		u, err := sim.New(w, sim.Options{Ideal: true, Warmup: 15 * time.Second, Workers: 1}).Idle(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return u
	}
	if u := idle(); slices.Min(u.All) == 0 || slices.Max(u.All) > 1e6 || slices.Max(u.Directory) > 0 || u.Beacons > 0 {
		t.Errorf("with no event: %+v", u)
	}
	w.Events = []workload.Event{{Do: workload.Kill, Router: 3}, {At: 3000, Do: workload.Restart, Router: 3, Disk: workload.DiskKept}}
	if u := idle(); u.Routing[3] < claim.RecordSize || u.Directory[3] == 0 || u.All[3] < u.Routing[3]+u.Directory[3] {
		t.Errorf("with a restart of router 3: %+v", u)
	}
}
