package report

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Facts of small.json.
const (
	forgedBlock, forger    = 0, 3
	newBlock, newHolder    = 50, 8
	rivalBlock, rival      = 51, 0
	firstHolder            = 14
	rivalAt, loneKillAt    = 230_445, 40_000
	killedRouter, itsBlock = 7, 1
)

var (
	firstClaim = record.ClaimID{Version: 1, Hash: "aa"}
	rivalClaim = record.ClaimID{Version: 2, Hash: "bb"}
)

// flawless makes the records of a run of small.json in which everything worked.
func flawless(t *testing.T) (*record.Run, *record.Journal) {
	t.Helper()
	w, err := workload.Open("../../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	return flawlessRunOf(w)
}

func flawlessRunOf(w *workload.Workload) (*record.Run, *record.Journal) {
	j := &record.Journal{Header: record.Header{Source: record.SourceRun, Machines: 1}, Ends: []record.End{{}}}
	history := workload.NewHistory(w)
	for _, f := range w.Fetches() {
		got := record.Fetch{ID: f.ID, Wait: record.Never, FirstByte: record.Never, Router: -1}
		if history.Scored(f) {
			holder := history.Claims(f.Block)[0].Holders[0]
			if f.Block == rivalBlock && f.At > rivalAt {
				holder = rival
			}
			got = record.Fetch{ID: f.ID, Wait: 500, FirstByte: 400, Stall: 400, StallEnd: 400, Router: holder, Received: f.Bytes, Attempts: 1}
		}
		j.Fetches = append(j.Fetches, got)
	}
	var everyone []int
	for r := range w.Routers {
		everyone = append(everyone, r)
	}
	j.Saved = []record.Saved{
		{At: 88_500, Started: 87_982, Block: newBlock, Router: newHolder, Claim: firstClaim},
		{At: rivalAt + 500, Started: rivalAt, Block: rivalBlock, Router: rival, Claim: rivalClaim},
	}
	j.Views = []record.View{
		{At: w.Duration, Block: rivalBlock, Claim: rivalClaim, Routers: everyone},
		{At: w.Duration, Block: newBlock, Claim: firstClaim, Routers: everyone},
	}
	j.Censuses = []record.Census{{At: w.Duration, Digest: "all", Routers: everyone}}
	return &record.Run{Workload: w, Journals: []*record.Journal{j}}, j
}

// answered finds the record of a fetch that succeeded.
func answered(run *record.Run, matches func(workload.Fetch) bool) *record.Fetch {
	fetches := run.Journals[0].Fetches
	return &fetches[slices.IndexFunc(run.Workload.Fetches(), func(f workload.Fetch) bool { return fetches[f.ID].Router >= 0 && matches(f) })]
}

func anyFetch(workload.Fetch) bool { return true }

func TestARunCutShortIsJudgedForWhatItCovered(t *testing.T) {
	const cut = 200_000
	run, j := flawless(t)
	whole, fetches := Build(run).Loads["main"], run.Workload.Fetches()
	answered(run, func(f workload.Fetch) bool { return run.Workload.Loads[f.Load].Name == "main" }).Wait = record.Never
	j.Fetches = slices.DeleteFunc(j.Fetches, func(f record.Fetch) bool { return fetches[f.ID].At+f.Wait > cut })
	j.Ends, j.Views, j.Censuses, j.Samples = nil, nil, nil, []record.Sample{{At: cut}}
	r := Build(run)
	if got := r.Loads["main"]; got.Failed != 1 || got.Scored < 10 || got.Scored >= whole.Scored || r.Err() == nil || r.LostClaims != nil {
		t.Errorf("verdict %v; fetches %+v", r.Err(), got)
	}
	// If another machine played on, this one died, and its fetches are owed.
	run.Journals = append(run.Journals, &record.Journal{Ends: []record.End{{}}})
	if got := Build(run).Loads["main"]; got.Scored != whole.Scored || got.Failed < 10 {
		t.Errorf("with one machine dead: %+v", got)
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(*record.Run, *record.Journal)
		want  string // "" if the records are still innocent
	}{
		"nothing": {func(*record.Run, *record.Journal) {}, ""},
		"a forger is reached": {func(run *record.Run, j *record.Journal) {
			id := answered(run, func(f workload.Fetch) bool { return f.Block == forgedBlock }).ID
			j.Deliveries = []record.Delivery{{At: 100_000, Fetch: id, Block: forgedBlock, Router: forger}}
		}, "promise 1: 1 fetches were misdelivered"},
		"another block's service is reached": {func(run *record.Run, j *record.Journal) {
			id := answered(run, func(f workload.Fetch) bool { return f.Block == forgedBlock }).ID
			j.Deliveries = []record.Delivery{{Fetch: id, Block: itsBlock, Router: killedRouter}}
		}, "misdelivered"},
		"a rival answers before its claim": {func(run *record.Run, _ *record.Journal) {
			answered(run, func(f workload.Fetch) bool { return f.Block == rivalBlock }).Router = rival
		}, "misdelivered"},
		"a wrong byte": {func(run *record.Run, _ *record.Journal) { answered(run, anyFetch).WrongBytes = true }, "wrong bytes"},
		"a router names the loser": {func(_ *record.Run, j *record.Journal) {
			j.Views = append(j.Views, record.View{At: j.Views[0].At, Block: rivalBlock, Claim: firstClaim, Routers: []int{5}})
		}, "promise 2: 1 times"},
		"a router names the loser soon after the heal": {func(_ *record.Run, j *record.Journal) {
			j.Views = append(j.Views,
				record.View{At: 285_000, Block: rivalBlock, Claim: firstClaim, Routers: []int{5}},
				record.View{At: 285_000, Block: rivalBlock, Claim: rivalClaim, Routers: []int{6}})
		}, ""},
		"the loser is used": {func(run *record.Run, _ *record.Journal) {
			run.Workload.Events[len(run.Workload.Events)-1].At = rivalAt + 1 // an earlier heal leaves fetches 60 s after it
			answered(run, func(f workload.Fetch) bool { return f.Block == rivalBlock && f.At > 295_000 }).Router = firstHolder
		}, "promise 2: 1 times"},
		"a router's other claims differ": {func(_ *record.Run, j *record.Journal) {
			j.Censuses = append(j.Censuses, record.Census{At: j.Censuses[0].At, Digest: "other", Routers: []int{5}})
		}, "promise 2: 1 times"},
		"a router is still catching up": {func(_ *record.Run, j *record.Journal) {
			j.Censuses = append(j.Censuses, record.Census{At: j.Censuses[0].At, Digest: "part", Missing: []int{9}, Routers: []int{5}})
		}, "0 fetches were answered under another, and 1 times a router had another or none. At the end, 1 routers had none"},
		"a new claim vanishes":     {func(_ *record.Run, j *record.Journal) { j.Views[1].Claim = record.ClaimID{} }, "were lost (block 50"},
		"a newer claim vanishes":   {func(_ *record.Run, j *record.Journal) { j.Saved[0].Claim.Version = 2 }, "were lost (block 50"},
		"a first claim vanishes":   {func(_ *record.Run, j *record.Journal) { j.Censuses[0].Missing = []int{9} }, "were lost (block 9"},
		"a tie goes to a low hash": {func(_ *record.Run, j *record.Journal) { j.Saved[0].Claim.Hash = "ab" }, ""},
		"a slow repair": {func(_ *record.Run, j *record.Journal) {
			j.Outages = []record.Outage{{Block: 2, Router: -1, From: loneKillAt + 2000, To: loneKillAt + 30_001}}
		}, "promise 3: a reachable block was out for 30001 ms after kill router 7"},
		"a router lacks routes": {func(_ *record.Run, j *record.Journal) {
			j.Outages = []record.Outage{{Block: -1, Router: 3, From: loneKillAt + 4000, To: loneKillAt + 33_000}}
		}, "promise 3: a reachable block was out for 33000 ms"},
		"a probe is answered too late": {func(_ *record.Run, j *record.Journal) {
			j.Outages = []record.Outage{{Block: 2, Router: 3, From: loneKillAt + 6000, To: loneKillAt + 35_000}}
		}, "promise 3: a reachable block was out for 35000 ms"},
		"the dead router's own block is out": {func(_ *record.Run, j *record.Journal) {
			j.Outages = []record.Outage{{Block: itsBlock, Router: -1, From: loneKillAt, To: loneKillAt + 35_000}}
		}, ""},
		"a fetch stalls": {func(run *record.Run, _ *record.Journal) {
			got := answered(run, func(f workload.Fetch) bool { return f.At > loneKillAt })
			got.Stall, got.StallEnd = 31_000, 31_000
		}, "promise 3"},
		"a long loop": {func(_ *record.Run, j *record.Journal) { j.Loops = []record.Loops{{Formed: 1, Longest: 30_001}} }, "a loop lasted"},
		"metrics name holders": {func(_ *record.Run, j *record.Journal) {
			j.Named = []record.Named{{Attack: "blind", Share: 0.04}, {Attack: "routing-metric", Share: 0.9, Blocks: 60}}
		}, "promise 4"},
		"a lucky guess": {func(_ *record.Run, j *record.Journal) {
			j.Named = []record.Named{{Attack: "blind", Share: 0.04}, {Attack: "routing-metric", Share: 0.1, Blocks: 60}}
		}, ""},
		"a machine dies":       {func(_ *record.Run, j *record.Journal) { j.Ends = nil }, "stops before the end"},
		"a journal is missing": {func(_ *record.Run, j *record.Journal) { j.Header.Machines = 2 }, "1 of 2 journals are missing"},
	} {
		run, j := flawless(t)
		c.plant(run, j)
		if err := Build(run).Err(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestOnlyAProbeThatEndsInTimeDatesItsOwnOutage(t *testing.T) {
	for want, outage := range map[Millis]record.Outage{
		12_000: {Block: 2, Router: -1, From: loneKillAt + 6000, To: loneKillAt + 12_000},
		13_000: {Block: -1, Router: 3, From: loneKillAt + 6000, To: loneKillAt + 13_000},
		8000:   {Block: 2, Router: 3, From: loneKillAt + 6000, To: loneKillAt + 14_000},
	} {
		run, j := flawless(t)
		j.Outages = []record.Outage{outage}
		if got := Build(run).WorstRepair; got == nil || *got != want {
			t.Errorf("%+v does not count as %d ms", outage, want)
		}
	}
}

func TestLateShortAndMissingFetchesFail(t *testing.T) {
	run, j := flawless(t)
	for i, spoil := range []func(*record.Fetch){
		func(f *record.Fetch) { f.Wait = 60_001 }, func(f *record.Fetch) { f.Received-- }, func(f *record.Fetch) { f.ID = -1 },
		func(f *record.Fetch) { f.Wait = record.Never },
	} {
		spoil(answered(run, func(f workload.Fetch) bool { return f.Load == 0 && f.Bytes == 51200 && int(f.At) > 20_000*i }))
	}
	j.Fetches = slices.DeleteFunc(j.Fetches, func(f record.Fetch) bool { return f.ID < 0 })
	r := Build(run)
	if got := r.Fetches["main"][51200]; r.Loads["main"].Scored != 338 || got.Failed != 4 || *got.P50 != 500 || got.P99 != nil {
		t.Errorf("got %+v of %+v", got, r.Loads["main"])
	}
}

func TestPercentilesAreNearestRank(t *testing.T) {
	var waits []Millis
	for wait := range Millis(999) {
		waits = append(waits, wait+1)
	}
	if got := summarize(append(waits, infinite)); *got.P50 != 500 || *got.P99 != 990 || *got.P999 != 999 || got.Failed != 1 {
		t.Errorf("got %d, %d, %d and %d failed", *got.P50, *got.P99, *got.P999, got.Failed)
	}
}

func TestSaturationIsFlagged(t *testing.T) {
	for name, c := range map[string]struct {
		load    record.Load
		packets record.Packets
		want    bool
	}{
		"idle":   {record.Load{CPU: 0.5, SocketDrops: 50, PausedDrops: 50}, record.Packets{Carried: 1000, Late: 5}, false},
		"busy":   {record.Load{CPU: 0.9}, record.Packets{Carried: 1000}, true},
		"late":   {record.Load{}, record.Packets{Carried: 1000, Late: 20}, true},
		"drops":  {record.Load{SocketDrops: 2}, record.Packets{Carried: 1000}, true},
		"memory": {record.Load{MemoryShare: 0.99}, record.Packets{Carried: 1000}, true},
	} {
		run, j := flawless(t)
		j.Samples = []record.Sample{{At: 1000, Load: &c.load, Packets: &c.packets}}
		if got := *Build(run).Saturated; got != c.want {
			t.Errorf("%s: saturated is %v", name, got)
		}
	}
}

func TestSaturatedMachinesShareOneNote(t *testing.T) {
	run, _ := flawless(t)
	for machine := range 30 {
		run.Journals = append(run.Journals, &record.Journal{
			Header: record.Header{Machine: 1 + machine}, Samples: []record.Sample{{Load: &record.Load{CPU: 0.705 + float64(machine)/100}}},
		})
	}
	run.Journals[0].Header.Machines = len(run.Journals)
	if notes := Build(run).Notes; len(notes) != 1 || !strings.HasPrefix(notes[0], "15 of 31 machines were saturated (16 17 18 19 20 21 22 23 24 25 and 5 more)") {
		t.Errorf("got %q", notes)
	}
}

func TestTheAftermathOfAHealIsNamedAndTimed(t *testing.T) {
	run, j := flawless(t)
	heal := run.Workload.Events[len(run.Workload.Events)-1].At
	j.Views = append(j.Views,
		record.View{At: heal + 30_000, Block: rivalBlock, Claim: firstClaim, Routers: []int{5}},
		record.View{At: heal + 30_000, Block: rivalBlock, Claim: rivalClaim, Routers: []int{6, 7}})
	j.Deliveries = []record.Delivery{
		{At: heal - 1, Fetch: -1, Block: rivalBlock, Router: firstHolder},
		{At: heal + 2400, Fetch: -1, Block: rivalBlock, Router: firstHolder},
		{At: heal + 9000, Fetch: -1, Block: rivalBlock, Router: rival},
		{At: heal + 9000, Fetch: -1, Block: itsBlock, Router: killedRouter},
	}
	if r := Build(run); show(r.LastLoser) != "2400" || !maps.Equal(r.Agreement[0].Late, map[int]int{5: 1}) {
		t.Errorf("the last loser after %s ms; %+v", show(r.LastLoser), r.Agreement)
	}
}

func TestFilesSayNullForTheUnmeasuredAndKeepTextAsText(t *testing.T) {
	run, j := flawless(t)
	j.Views, j.Censuses, run.Workload.Name = nil, nil, "<script>"
	dir := t.TempDir()
	if err := Build(run).Save(dir); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	var keys map[string]any
	if err := json.Unmarshal(data, &keys); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"lost_claims", "disagreements", "longest_loop_ms", "updates", "routing_bytes", "named", "memory_mib", "host_cpu"} {
		if value, present := keys[key]; !present || value != nil {
			t.Errorf("%s is %v", key, value)
		}
	}
	if page, _ := os.ReadFile(filepath.Join(dir, "report.html")); strings.Contains(string(page), "<script>") || !strings.Contains(string(page), "<svg") {
		t.Error("the page has a script, or no plot")
	}
}
