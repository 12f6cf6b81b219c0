package sim

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/toll"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

func TestTollsSettleOutlastARestartAndIgnoreTraffic(t *testing.T) {
	long.Heavy(t)
	recipe := workload.NewRecipe(100, 1).For(workload.Even)
	recipe.Routers, recipe.FetchesPerS, recipe.Fetching = 100, 4*recipe.FetchesPerS, 4000
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	w.SharedUplinks = true
	s := New(w, Options{Seed: 1, Ideal: true, Age: Settled, Warmup: 12 * time.Second, Hiding: node.Policy{DoorShare: 1}})
	s.RunUntil(s.launched * (tollNotes - 1) / tollNotes)
	earlier := slices.Clone(s.Tolls)
	s.RunUntil(s.Warmup)
	sum, moved := 0, 0
	for i, r := range s.routers {
		sum, moved = sum+s.Tolls[i], moved+max(s.Tolls[i]-earlier[i], earlier[i]-s.Tolls[i])
		if r.node.Toll() != s.Tolls[i] || s.Tolls[i] > route.MaxToll || s.Tolls[i] > 0 && r.knownKbit >= 1_000_000 {
			t.Errorf("router %d, with %d kbit/s, had a toll of %d, and has %d after a restart", i, r.knownKbit, s.Tolls[i], r.node.Toll())
		}
	}
	if sum < len(s.routers)/10 || moved > sum/5 {
		t.Errorf("the tolls add up to %d, and moved by %d in the last sixth of their settling", sum, moved)
	}

	crossings := func() (all []float64, queued int) {
		for _, r := range s.routers {
			present, _ := r.node.Table().Crossing(r.node.Census().Pool(), r.node.Toll())
			all, queued = append(all, present), queued+r.node.Status().QueuedBytes
		}
		return all, queued
	}
	idle, _ := crossings()
	for _, f := range w.Fetches() {
		if f.At < recipe.Fetching {
			s.Fetch(f, time.Minute, func(record.Fetch) {})
		}
	}
	s.RunUntil(s.Time(recipe.Fetching))
	if busy, queued := crossings(); queued < 1<<20 || !slices.Equal(idle, busy) {
		t.Errorf("with %d bytes queued, the estimates went from\n%v to\n%v", queued, idle, busy)
	}
}

// This runs at the true pace, so pages meet the repairs that each step of a toll causes.
func TestRoutersTakeTollsUnaskedAndLoseNoPageMeanwhile(t *testing.T) {
	long.Heavy(t)
	recipe := workload.NewRecipe(100, 1).For(workload.Even)
	recipe.Routers = 100
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	s := New(w, Options{Seed: 1, Ideal: true, Workers: 1, Hiding: node.Policy{DoorShare: 1}})
	var pages, failed int
	for at := workload.Millis(0); at < workload.ToMillis(7*toll.Pace); at += 1000 {
		s.RunUntil(s.Time(at))
		pages++
		s.Fetch(workload.Fetch{ID: -1, At: at, Client: pages * 37 % len(s.routers), Block: pages % len(w.Blocks), Bytes: 1000}, 5*time.Second, func(f record.Fetch) {
			if f.Wait == record.Never {
				failed++
			}
		})
	}
	s.RunUntil(s.Now() + 5*time.Second)
	if tolled := slices.ContainsFunc(s.routers, func(r *Router) bool { return r.node.Toll() > 0 }); !tolled || failed > 0 {
		t.Errorf("some router has a toll: %v; %d of %d pages failed", tolled, failed, pages)
	}
}
