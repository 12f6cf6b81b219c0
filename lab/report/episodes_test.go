package report

import (
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	ownersBlocks, othersBlocks = 100, 10
	doors                      = 12 // the owner has one
	deathAt, returnAt          = 20_000, 80_000
)

// departure makes the records of a triangle on two machines, whose router 0 holds most blocks, dies and
// returns. Each machine has one survivor, which sends 3 updates a second and has so many routes.
func departure(legs int, routes func(machine int, sinceDeath Millis) int) *record.Run {
	w := &workload.Workload{
		Duration: 120_000, Routers: []int{0, 0, 0}, Links: []workload.Link{{A: 0, B: 1}, {A: 0, B: 2}, {A: 1, B: 2}},
		Blocks: slices.Concat(
			slices.Repeat([]workload.Block{{Services: 1, Holders: []int{0}}}, ownersBlocks),
			slices.Repeat([]workload.Block{{Services: 1, Holders: []int{1}}}, othersBlocks)),
		Events: []workload.Event{
			{At: deathAt, Do: workload.Kill}, {At: returnAt, Do: workload.Restart, Disk: workload.DiskKept},
			{At: returnAt + 5000, Do: workload.Cut},
		},
	}
	run := &record.Run{Workload: w}
	for machine := range 2 {
		j := &record.Journal{Header: record.Header{Machine: machine, Machines: 2, Legs: &legs}, Ends: []record.End{{}}}
		for at := Millis(1000); at <= w.Duration; at += 1000 {
			count := doors
			if at > deathAt && at < returnAt {
				count = routes(machine, at-deathAt)
			}
			j.Samples = append(j.Samples, record.Sample{At: at, Updates: new(int64(3)), Tables: &record.Tables{At: at, Routers: 1, Fewest: count, Most: count}})
		}
		run.Journals = append(run.Journals, j)
	}
	return run
}

// offBy has machine 1's router be so many routes off, from one time after the death to another.
func offBy(routes int, from, to Millis) func(int, Millis) int {
	return func(machine int, since Millis) int {
		switch {
		case machine == 1 && since >= from && since <= to:
			return doors - 1 + routes
		case since <= 2000:
			return doors
		}
		return doors - 1
	}
}

func TestEpisodesShareOutAllUpdates(t *testing.T) {
	r := Build(departure(0, offBy(0, 0, 0)))
	if len(r.Episodes) != 2 {
		t.Fatalf("got %+v", r.Episodes)
	}
	death, rest := r.Episodes[0], r.Episodes[1]
	if w := death.Withdrawal; *death.Updates != 30*6 || *death.Later != 30*6 || w.Blocks != ownersBlocks || *w.UpdatesEach != 60 || *w.Routers != 2 {
		t.Errorf("the death: %d and %d updates, %+v", *death.Updates, *death.Later, w)
	}
	if *rest.Updates != 35*6 || *rest.Later != 5*6 || rest.Withdrawal != nil || !strings.HasSuffix(rest.Events, "and 1 more") {
		t.Errorf("the return and the cut: %d and %d updates, %+v", *rest.Updates, *rest.Later, rest)
	}
}

func TestRoutesThatOutlastAWithdrawalAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		routes  func(int, Millis) int
		dropped string
		broken  bool
	}{
		"all go at once":                 {offBy(0, 0, 0), "3000", false},
		"one goes just in time":          {offBy(1, 3000, 30_000), "31000", false},
		"one goes late":                  {offBy(1, 3000, 31_000), "32000", true},
		"one stays":                      {offBy(1, 3000, returnAt), "-", true},
		"one comes back":                 {offBy(1, 40_000, 40_000), "41000", true},
		"a missing route may hide one":   {offBy(-1, 3000, 9000), "10000", false},
		"a later outage changes nothing": {offBy(-1, 40_000, 45_000), "3000", false},
	} {
		r := Build(departure(0, c.routes))
		if got := show(r.Episodes[0].Withdrawal.Dropped); got != c.dropped || (len(r.Broken) > 0) != c.broken {
			t.Errorf("%s: dropped after %s ms, verdict %v", name, got, r.Err())
		}
	}
	if r := Build(departure(2, offBy(1, 0, returnAt))); r.Err() != nil || r.Episodes[0].Withdrawal != nil {
		t.Errorf("a hidden owner need have no door, but: %v", r.Err())
	}
}

func TestBigOwnersPagesAreSetApart(t *testing.T) {
	run := departure(2, offBy(0, 0, 0))
	w, j := run.Workload, run.Journals[0]
	w.Events = nil
	w.Loads = []workload.Load{{
		End: 20_000, PerS: 20, Blocks: workload.BlockRange{Count: len(w.Blocks)}, Sizes: []workload.Size{{Bytes: 1, Weight: 1}}, Deadline: 60_000,
	}}
	var early, late, others int
	for _, f := range w.Fetches() {
		got := record.Fetch{ID: f.ID, Wait: 100, Router: -1, Received: 1}
		switch {
		case f.Block >= ownersBlocks:
			others++
		case f.At < ownerSpan:
			early, got.Wait = early+1, 2*ownerSpan
		default:
			late, got.Wait = late+1, record.Never
		}
		j.Fetches = append(j.Fetches, got)
	}
	b := Build(run).BigOwner
	if b.Blocks != ownersBlocks || b.Own.Scored != early+late || b.Own.Failed != late || b.Others.Scored != others || *b.Others.P99 != 100 {
		t.Errorf("own %+v, others %+v", b.Own, b.Others)
	}
	if !slices.Equal(b.Arrived[:4], []int{0, 0, early, 0}) || !slices.Equal(b.Failed[:3], []int{0, late, 0}) {
		t.Errorf("arrived %v, failed %v", b.Arrived, b.Failed)
	}
}
