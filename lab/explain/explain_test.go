package explain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/explain"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

const holder = 7

// calm is a mesh of wide, clean links, in which a few pages a second are fetched from one holder.
func calm(t *testing.T) *workload.Workload {
	t.Helper()
	w, err := workload.Open("../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	for i := range w.Links {
		for _, d := range []*workload.Direction{&w.Links[i].AToB, &w.Links[i].BToA} {
			d.LossPPM, d.RateKbit = 0, 50_000
		}
	}
	w.Events, w.Duration, w.Blocks = nil, 10_000, []workload.Block{{Services: 1, Holders: []int{holder}}}
	w.Loads = []workload.Load{{
		Name: "main", End: w.Duration, PerS: 4, Blocks: workload.BlockRange{Count: 1}, Sizes: []workload.Size{{Bytes: 51200, Weight: 1}}, Deadline: 30_000,
	}}
	return w
}

func play(t *testing.T, w *workload.Workload) *record.Run {
	t.Helper()
	return playOver(t, w, false)
}

func playOver(t *testing.T, w *workload.Workload, ideal bool) *record.Run {
	t.Helper()
	return playWith(t, w, sim.Options{Ideal: ideal})
}

func playWith(t *testing.T, w *workload.Workload, o sim.Options) *record.Run {
	t.Helper()
	o.Seed, o.WatchRoutes, o.Warmup, o.Workers = 1, true, 20*time.Second, 1
	dir := t.TempDir()
	if err := sim.New(w, o).Play(t.Context(), dir, sim.Script{}); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func changeUplinks(w *workload.Workload, change func(*workload.Direction)) {
	for i := range w.Links {
		if l := &w.Links[i]; l.A == holder {
			change(&l.AToB)
		} else if l.B == holder {
			change(&l.BToA)
		}
	}
}

func guardOf(run *record.Run) record.Leg {
	doors := run.Journals[0].Doors
	return doors[slices.IndexFunc(doors, func(d record.Doors) bool { return d.Router == holder })].Guards[0]
}

func TestAFaultPlantedInTheMeshIsBlamedForTheSlowestPage(t *testing.T) {
	long.Test(t)
	uplink := fmt.Sprintf("router %d to ", holder)
	guard := guardOf(play(t, calm(t))).Door()
	for _, c := range []struct {
		causes []explain.Cause
		where  string
		plant  func(*workload.Workload)
	}{
		{[]explain.Cause{explain.FullLink}, uplink, func(w *workload.Workload) {
			changeUplinks(w, func(d *workload.Direction) { d.RateKbit = 1200 })
		}},
		// Whether loss holds a page up by itself, or by slowing the tunnel, is up to the tunnel.
		{[]explain.Cause{explain.Loss, explain.SlowTunnel}, uplink, func(w *workload.Workload) {
			changeUplinks(w, func(d *workload.Direction) { d.LossPPM, d.DelayUS = 100_000, 80_000 })
		}},
		// One spike adds less than pages differ by distance, so they must lie on the way whichever guard is drawn.
		{[]explain.Cause{explain.Spike}, "link", func(w *workload.Workload) {
			w.Spikes = &workload.Spikes{Percent: 100, Every: 4000, Shortest: 300, Longest: 300}
		}},
		{[]explain.Cause{explain.Failure}, fmt.Sprintf("kill router %d at 4 s", guard), func(w *workload.Workload) {
			w.Events = []workload.Event{{At: 4000, Do: workload.Kill, Router: guard}}
		}},
		{[]explain.Cause{explain.Failure}, fmt.Sprintf("stutter router %d at 4 s", guard), func(w *workload.Workload) {
			w.Events = []workload.Event{{At: 4000, Do: workload.Stutter, Router: guard, Down: 1950, Up: 50}}
		}},
	} {
		t.Run(string(c.causes[0]), func(t *testing.T) {
			t.Parallel()
			w := calm(t)
			c.plant(w)
			slowest := report.Build(play(t, w)).Explanation.Worst[0]
			if got := slowest.Culprit(); !slices.Contains(c.causes, got.Cause) || !strings.Contains(got.Where, c.where) {
				t.Errorf("want %v at %q to come first in %+v", c.causes, c.where, slowest)
			}
		})
	}
}

func TestAnIdealLinkThatIsFullIsNoSlowTunnel(t *testing.T) {
	w := calm(t)
	changeUplinks(w, func(d *workload.Direction) { d.RateKbit = 1200 })
	if slowest := report.Build(playOver(t, w, true)).Explanation.Worst[0]; slowest.Culprit().Cause != explain.FullLink {
		t.Errorf("got %+v", slowest)
	}
}

// Each case makes one calm page 900 ms slower in the journal, and adds a record that may or may not account for it.
func TestOnlyTroubleOnAFetchsPathAtItsTimeIsBlamed(t *testing.T) {
	const delay = 900
	w := calm(t)
	played := play(t, w)
	fetches, hop := w.Fetches(), guardOf(played).FirstHop()
	var pages []explain.Fetch
	for _, got := range played.Journals[0].Fetches {
		pages = append(pages, explain.Fetch{Fetch: fetches[got.ID], Got: &got})
	}
	ends, history := w.Ends()[holder], workload.NewHistory(w)
	used := w.LineFrom(ends[slices.IndexFunc(ends, func(e workload.End) bool { return e.Friend == hop })].Link, holder)
	f := pages[slices.IndexFunc(pages, func(f explain.Fetch) bool { return f.Client != holder && f.At > 6000 })]
	paths, unused := explain.New(played, history, nil), 0
	for paths.Across(f, unused) > 0 {
		unused++
	}
	at := f.At + paths.Explain(f).Asked + 600 // ends a second that holds the request's arrival
	line := func(s record.LineStrain) record.Strains { return record.Strains{At: at, Lines: []record.LineStrain{s}} }
	router := func(s record.RouterStrain) record.Strains {
		return record.Strains{At: at, Routers: []record.RouterStrain{s}}
	}
	outline, bystander := paths.Explain(f), 0
	for slices.Contains([]int{outline.Reader, outline.Entry, outline.Guard, holder, hop}, bystander) {
		bystander++
	}
	death, forgery := []workload.Event{{Do: workload.Kill, Router: bystander}}, []workload.Event{{Do: workload.Forge, Router: hop}}
	retried := record.Efforts{Retries: 1}
	for name, c := range map[string]struct {
		strains record.Strains
		late    *record.Packets
		events  []workload.Event
		heralds []int
		request bool // is what was delayed, and not the answer
		want    explain.Cause
	}{
		"nothing":           {want: explain.Unexplained},
		"full link":         {strains: line(record.LineStrain{Line: used, Page: 1000, Busy: 95}), want: explain.FullLink},
		"slow tunnel":       {strains: line(record.LineStrain{Line: used, Page: 1000, Busy: 10}), want: explain.SlowTunnel},
		"buffer":            {strains: line(record.LineStrain{Line: used, Buffer: 1000}), want: explain.Buffer},
		"spike":             {strains: line(record.LineStrain{Line: used, Spike: 1000}), want: explain.Spike},
		"silent tunnel":     {strains: line(record.LineStrain{Line: used, Silent: true}), want: explain.Tunnel},
		"retry":             {strains: router(record.RouterStrain{Router: f.Client, Efforts: retried}), want: explain.Retry},
		"stalled router":    {strains: router(record.RouterStrain{Router: hop, Unread: 400}), want: explain.Stall},
		"slow disk":         {strains: router(record.RouterStrain{Router: holder, Disk: 1000}), request: true, want: explain.Disk},
		"starved reader":    {strains: router(record.RouterStrain{Router: f.Client, Starved: 1000}), request: true, want: explain.Starved},
		"forger":            {strains: router(record.RouterStrain{Router: f.Client, Efforts: retried}), events: forgery, want: explain.Forger},
		"an idle forger":    {events: forgery, want: explain.Unexplained},
		"dead herald":       {events: death, heralds: []int{bystander}, request: true, want: explain.Heralds},
		"a sleeping herald": {events: death, heralds: []int{bystander, hop}, request: true, want: explain.Unexplained},
		"an old death":      {events: death, heralds: []int{hop}, request: true, want: explain.Unexplained},
		"lost packets":      {strains: line(record.LineStrain{Line: used, Dropped: 100}), want: explain.Loss},
		"late routers":      {strains: record.Strains{At: at, UnreadUS: 400_000}, want: explain.Lateness},
		"stalled shaper":    {late: &record.Packets{Carried: 1000, LatenessUS: 1000, WorstLateUS: 1_000_000}, want: explain.Stall},
		"late shaper":       {late: &record.Packets{Carried: 1000, LatenessUS: 400_000_000}, want: explain.Lateness},
		"too short a queue": {strains: line(record.LineStrain{Line: used, Page: 100, Busy: 95}), want: explain.Unexplained},
		"downloads' queue":  {strains: line(record.LineStrain{Line: used, Download: 9000, Busy: 95}), want: explain.Unexplained},
		"a queue elsewhere": {strains: line(record.LineStrain{Line: unused, Page: 1000, Busy: 95}), want: explain.Unexplained},
		"another's retry":   {strains: router(record.RouterStrain{Router: holder, Efforts: retried}), want: explain.Unexplained},
		"a later queue": {
			strains: record.Strains{At: at + 5000, Lines: []record.LineStrain{{Line: used, Page: 1000, Busy: 95}}}, want: explain.Unexplained,
		},
	} {
		t.Run(name, func(t *testing.T) {
			journal := *played.Journals[0]
			journal.Strains, journal.Samples = []record.Strains{c.strains}, []record.Sample{{At: at, Packets: c.late}}
			got := *f.Got
			got.Wait, got.Stall = got.Wait+delay, delay
			if c.request {
				journal.Strains[0].At, journal.Strains[0].Spread = at+1000, 1000
				journal.Deliveries = slices.Clone(journal.Deliveries)
				journal.Deliveries[slices.IndexFunc(journal.Deliveries, func(d record.Delivery) bool { return d.Fetch == f.ID })].At += delay
			}
			if c.heralds != nil {
				journal.Heralds = []record.Heralds{{Routers: c.heralds}}
			}
			changed := *w
			changed.Events = c.events
			run := &record.Run{Workload: &changed, Journals: []*record.Journal{&journal}}
			a := explain.New(run, workload.NewHistory(&changed), pages).Explain(explain.Fetch{Fetch: f.Fetch, Got: &got})
			var total record.Millis
			for _, s := range a.Shares {
				total += s.Time
			}
			if culprit := a.Culprit(); culprit.Cause != c.want || culprit.Time < delay/2 || total != got.Wait {
				t.Errorf("want %q to take most of %d ms, of %d in all: %+v", c.want, delay, got.Wait, a.Shares)
			}
		})
	}
}

func TestTheSecondRoundTripIsCalledTheHandshake(t *testing.T) {
	asksForPasses := func(_ *sim.Router, c *node.Config) { c.ServesUnnamed = nil }
	two := report.Build(playWith(t, calm(t), sim.Options{Configure: asksForPasses})).Explanation.Bands[0]
	trip := 2 * two.FirstByte
	if got := two.Causes[explain.Handshake]; got < trip/2 || got > trip || two.Causes[explain.Padding] > two.Wait/4 {
		t.Errorf("a round trip takes about %d ms with its padding: %+v", trip, two)
	}
	if one := report.Build(play(t, calm(t))).Explanation.Bands[0]; one.Causes[explain.Handshake] != 0 {
		t.Errorf("with one round trip: %+v", one)
	}
}

func TestBytesOfFetchesThatFailAreNotUseful(t *testing.T) {
	w := calm(t)
	changeUplinks(w, func(d *workload.Direction) { d.RateKbit = 5000 })
	run := play(t, w)
	all := report.Build(run).Links
	if b := all.Busiest; b.From != holder || b.Useful < 0.6 || b.Useful > 1 || all.BytesPerPage < 3*51200 {
		t.Fatalf("with every page delivered: %d bytes for each, and %+v", all.BytesPerPage, b)
	}
	for i := 0; i < len(run.Journals[0].Fetches); i += 2 {
		run.Journals[0].Fetches[i].Wait = record.Never
	}
	half := report.Build(run).Links
	if share := half.Busiest.Useful / all.Busiest.Useful; share < 0.4 || share > 0.6 || half.BytesPerPage/2-all.BytesPerPage > 1 || half.BytesPerPage/2 < all.BytesPerPage {
		t.Errorf("with half of them failed: %d bytes for each, and %+v", half.BytesPerPage, half.Busiest)
	}
}
