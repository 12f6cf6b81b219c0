package workload

import (
	"slices"
	"testing"
)

func TestEachDemandKeepsItsRateForADeadlineAfterTheScoredPart(t *testing.T) {
	for demand, want := range map[Demand]struct{ perS, blocks, narrowestKbit int }{
		Even: {156, 800, 10_000}, Busy: {156, 30 + 533, 10_000}, Lottery: {920, 40, 50_000},
	} {
		recipe := NewRecipe(0, 1).For(demand)
		recipe.Routers = 1600
		w, err := Generate(recipe)
		if err != nil {
			t.Fatal(err)
		}
		history, scored, all := NewHistory(w), 0, w.Fetches()
		for _, f := range all {
			if history.Scored(f) {
				scored++
			}
		}
		if scored != want.perS*int(recipe.Fetching)/1000 || len(all)-scored != want.perS*int(recipe.Deadline)/1000 {
			t.Errorf("%s has %d scored fetches of %d", demand, scored, len(all))
		}
		ends, holders := w.Ends(), map[int]bool{}
		for _, b := range w.Blocks {
			holders[b.Holders[0]] = true
			if kbit := UplinkKbit(ends[b.Holders[0]]); kbit < want.narrowestKbit {
				t.Fatalf("%s has a site on %d kbit/s", demand, kbit)
			}
		}
		if saved, err := Parse(w.Encode()); err != nil || len(holders) != want.blocks || len(w.Events) > 0 || !slices.Equal(saved.Fetches(), all) {
			t.Errorf("%s has %d holders and %d events, or other fetches once saved (%v)", demand, len(holders), len(w.Events), err)
		}
	}
}

func TestATailChangesNoScoredFetchAndEndsWithTheRun(t *testing.T) {
	recipe := NewRecipe(50, 1).For(Even)
	recipe.Routers = 50
	w, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	whole := w.Fetches()
	for _, end := range []Millis{40_000, 30_000, 10_000} {
		w.EndAt(end)
		if got := w.Fetches(); w.Validate() != nil || len(got) != 5*int(end)/1000 || !slices.Equal(got, whole[:len(got)]) {
			t.Errorf("until %d ms there are %d fetches, or others than before (%v)", end, len(got), w.Validate())
		}
	}
	if w.Loads[0].Tail = 1; w.Validate() == nil {
		t.Error("a tail may outlast the run")
	}
}

func TestScoringUnderLoadChangesNoFetch(t *testing.T) {
	w := open(t, smallPath)
	whole, before := w.Fetches(), NewHistory(open(t, smallPath))
	w.ScoreUnderLoad()
	if err := w.Validate(); err != nil || !slices.Equal(w.Fetches(), whole) {
		t.Fatalf("the fetches changed (%v)", err)
	}
	after, last, dropped := NewHistory(w), slices.MaxFunc(w.Loads, func(a, b Load) int { return int(a.Stop() - b.Stop()) }).Stop(), 0
	for _, f := range whole {
		drains := f.At+w.Loads[f.Load].Deadline >= last
		if after.Scored(f) != (before.Scored(f) && !drains) {
			t.Fatalf("%+v is scored: %v", f, after.Scored(f))
		} else if before.Scored(f) && drains {
			dropped++
		}
	}
	if dropped == 0 {
		t.Error("every fetch was under load already")
	}
}

func TestScoringFromALaterTimeChangesNoFetch(t *testing.T) {
	const from = 100_000
	w := open(t, smallPath)
	whole, before := w.Fetches(), NewHistory(open(t, smallPath))
	w.ScoreFrom(from)
	if err := w.Validate(); err != nil || !slices.Equal(w.Fetches(), whole) {
		t.Fatalf("the fetches changed (%v)", err)
	}
	after := NewHistory(w)
	for _, f := range whole {
		if after.Scored(f) != (before.Scored(f) && f.At >= from) {
			t.Fatalf("%+v is scored: %v", f, after.Scored(f))
		}
	}
	if !slices.ContainsFunc(whole, after.Scored) || !slices.ContainsFunc(whole, func(f Fetch) bool { return before.Scored(f) && f.At < from }) {
		t.Error("all fetches lie on one side of that time")
	}
	w.ScoreUnderLoad()
	if w.EndAt(from / 2); w.Validate() != nil {
		t.Errorf("a run that ends within its lead: %v", w.Validate())
	}
}
