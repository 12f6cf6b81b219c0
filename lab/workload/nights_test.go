package workload

import (
	"reflect"
	"testing"
)

func TestSleepersKeepTheirLocalHours(t *testing.T) {
	const routers, speed = 1200, 144
	recipe := NewRecipe(routers, 1)
	recipe.Fetching, recipe.FaultsPerS, recipe.FetchesPerS = 2*Day/speed, 0, 0
	w, err := Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	w.AddNights(Nights{Percent: 50, Clock: 3 * hour, Zones: 24, Speed: speed})
	if saved, err := Parse(w.Encode()); err != nil || len(w.Hours) != routers/2 || !reflect.DeepEqual(saved.Hours, w.Hours) {
		t.Fatalf("%d routers have hours, or they are not saved (%v)", len(w.Hours), err)
	}
	state, events := NewState(w), w.Events
	var sleepers, awake [24]int // by local hour
	for passed := Millis(0); passed < 2*Day; passed += hour {
		for ; len(events) > 0 && events[0].At < RepairLimit+passed/speed; events = events[1:] {
			state.Apply(events[0])
		}
		lastWeek := w.IslandsBefore(7*Day - passed)
		for _, h := range w.Hours {
			if state.Up(h.Router) != (lastWeek[h.Router] != Nowhere) {
				t.Fatalf("after %v, router %d does not do as it did a week before", passed.Duration(), h.Router)
			}
			local := (3 + int(passed/hour) + 24*h.Router/routers) % 24
			if sleepers[local]++; state.Up(h.Router) {
				awake[local]++
			}
		}
	}
	if night, noon := 100*awake[2]/sleepers[2], 100*awake[12]/sleepers[12]; night > 1 || noon < 90 {
		t.Errorf("%d%% are awake after 02:00, and %d%% after noon", night, noon)
	}
}
