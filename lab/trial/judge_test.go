package trial

import (
	"maps"
	"reflect"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Routers 0 and 1 hold the only block, and 3 is hostile. All are friends.
func square() *Plan {
	w := &workload.Workload{
		Duration: 100_000, Routers: make([]int, 4), Blocks: []workload.Block{{Services: 1, Holders: []int{0, 1}}},
		Events: []workload.Event{{At: 90_000, Do: workload.Kill}, {At: 91_000, Do: workload.Restart}},
		Loads: []workload.Load{{
			End: 10_000, PerS: 2, Blocks: workload.BlockRange{Count: 1}, Sizes: []workload.Size{{Bytes: 100, Weight: 1}}, Deadline: 1000, Seed: 1,
		}},
	}
	for b := range w.Routers {
		for a := range b {
			w.Links = append(w.Links, workload.Link{A: a, B: b})
		}
	}
	return &Plan{Workload: w, Suspects: []int{3}, Size: 100}
}

func TestEachPlantedFaultShows(t *testing.T) {
	network := claim.NetworkNamed("test")
	genuine := claim.BlockKey{1}.Sign(network, 1, claim.ServingKey{2})
	forged := genuine
	forged[len(forged)-1]++
	p := square()
	fetches, scored := p.Fetches([]int{0}), 0
	var id int // of a fetch that counts
	for _, f := range fetches {
		if !p.Hostile(f.Client) {
			id, scored = f.ID, scored+1
		}
	}
	deliver := func(e *Evidence, router int, at workload.Millis) {
		e.Deliveries = append(e.Deliveries, record.Delivery{At: at, Fetch: id, Router: router})
	}
	hold := func(e *Evidence, router int, c claim.Claim) { e.Claims = maps.All(map[int][]claim.Claim{router: {c}}) }
	for name, c := range map[string]struct {
		plant func(*Evidence)
		want  Verdict
	}{
		"nothing":                        {func(*Evidence) {}, Verdict{}},
		"too slow":                       {func(e *Evidence) { e.Fetches[id].Wait = record.Never }, Verdict{Failed: 1}},
		"never started":                  {func(e *Evidence) { e.Fetches[id].Attempts, e.Deliveries = 0, nil }, Verdict{Failed: 1}},
		"wrong bytes":                    {func(e *Evidence) { e.Fetches[id].WrongBytes = true }, Verdict{Misdelivered: 1}},
		"a stranger answers":             {func(e *Evidence) { e.Deliveries[id].Router = 3 }, Verdict{Misdelivered: 1}},
		"one hello, two holders":         {func(e *Evidence) { deliver(e, 1, 0) }, Verdict{Repeated: 1}},
		"one hello, a restart":           {func(e *Evidence) { deliver(e, 0, 92_000) }, Verdict{Replayed: 1, Repeated: 1}},
		"two hellos, two holders":        {func(e *Evidence) { deliver(e, 1, 0); e.Sent[id]++ }, Verdict{Repeated: 1}},
		"two hellos, one holder":         {func(e *Evidence) { deliver(e, 0, 0); e.Sent[id]++ }, Verdict{Replayed: 1, Repeated: 1}},
		"two hellos, a restart":          {func(e *Evidence) { deliver(e, 0, 92_000); e.Sent[id]++ }, Verdict{Repeated: 1}},
		"hellos unseen, one holder":      {func(e *Evidence) { deliver(e, 0, 0); e.Sent = nil }, Verdict{Replayed: 1, Repeated: 1}},
		"a forged claim":                 {func(e *Evidence) { hold(e, 2, forged) }, Verdict{Dispossessed: 1}},
		"no claim":                       {func(e *Evidence) { hold(e, 2, claim.Claim{}) }, Verdict{Dispossessed: 1}},
		"a suspect with its own forgery": {func(e *Evidence) { hold(e, 3, forged) }, Verdict{}},
	} {
		e := Evidence{Blocks: []int{0}, Sent: map[int]int{}, End: p.Workload.Duration, Network: network}
		hold(&e, 2, genuine)
		for _, f := range fetches {
			e.Fetches = append(e.Fetches, record.Fetch{ID: f.ID, Wait: 10, Attempts: 1})
			e.Deliveries, e.Sent[f.ID] = append(e.Deliveries, record.Delivery{Fetch: f.ID}), 1
		}
		c.plant(&e)
		got := p.Judge(e)
		if got.Waits, c.want.Fetches = nil, scored; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
