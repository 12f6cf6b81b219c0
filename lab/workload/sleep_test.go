package workload

import "testing"

func TestSleepersAreAwayHalfOfTheTimeForHours(t *testing.T) {
	recipe := NewRecipe(400, 1)
	recipe.Fetching, recipe.FetchesPerS, recipe.FaultsPerS = 48*hour, 0, 1e-6
	w, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	plain := NewHistory(w)
	w.AddSleepers(Sleepers{Percent: 30, Sleep: 6 * hour, StalePercent: 40})
	if w, err = Parse(w.Encode()); err != nil {
		t.Fatal(err)
	}
	history, sleepers, away := NewHistory(w), map[int]bool{}, 0
	for at := hour; at <= 48*hour; at += hour {
		for r := range w.Routers {
			was, _ := plain.Island(r, at-RepairLimit)
			if is, _ := history.Island(r, at); is == Nowhere && was != Nowhere {
				sleepers[r], away = true, away+1
			}
		}
	}
	if len(sleepers) != 120 || !within(away/48, 55, 65) {
		t.Errorf("%d routers slept, and %d at a time", len(sleepers), away/48)
	}
	dozed, woken := map[int]Millis{}, 0
	for _, e := range w.Events {
		switch {
		case !sleepers[e.Router]:
		case e.Do == Pause:
			dozed[e.Router] = e.At
		case e.Do == Resume && !within(e.At-dozed[e.Router], 3*hour, 9*hour):
			t.Errorf("router %d slept for %d ms", e.Router, e.At-dozed[e.Router])
		case e.Do == Restart:
			if stale := 100 * len(w.StaleBlocks(e)) / len(w.Blocks); !within(stale, 35, 45) {
				t.Errorf("router %d wakes with %d%% stale", e.Router, stale)
			}
			woken++
		}
	}
	if woken != 60 {
		t.Errorf("%d woke from a sleep that began before the run", woken)
	}
}

func TestAGradualCutSpreadsOverItsTimeAndEndsWithTheHeal(t *testing.T) {
	w, err := Generate(NewRecipe(600, 1))
	if err != nil {
		t.Fatal(err)
	}
	w.Events = []Event{{At: 20_000, Do: Partition, Side: []int{0, 1, 2}}, {At: 40_000, Do: Heal}}
	for r := 3; r < 300; r++ {
		w.Events[0].Side = append(w.Events[0].Side, r)
	}
	down := func(at Millis) (links int) {
		state := NewState(w)
		for _, e := range w.Events {
			if e.At <= at {
				state.Apply(e)
			}
		}
		for i, l := range w.Links {
			if !state.Passes(i, l.A) {
				links++
			}
		}
		return links
	}
	crossing := down(20_000)
	w.CutGradually(5000)
	if err := w.Validate(); err != nil {
		t.Fatal(err)
	}
	if down(14_999) != 0 || !within(down(17_500), crossing/3, crossing*2/3) || down(19_999) != crossing || down(39_999) != crossing || down(40_000) != 0 {
		t.Errorf("of %d links, %d were down half way, %d at the end and %d after the heal", crossing, down(17_500), down(19_999), down(40_000))
	}
}
