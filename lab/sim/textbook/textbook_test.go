package textbook

import (
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func ring(n int) *workload.Workload {
	w := &workload.Workload{Routers: make([]int, n)}
	d := workload.Direction{DelayUS: 1000}
	for a := range n {
		w.Links = append(w.Links, workload.Link{A: a, B: (a + 1) % n, AToB: d, BToA: d})
	}
	return w
}

func TestOnlyBellmanFordLoopsWhenTheOriginDies(t *testing.T) {
	w, err := workload.Open("../../../workloads/medium.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	plain, babel := Kill(w, BellmanFord, 7, 7, 1), Kill(w, Babel, 7, 7, 1)
	if plain.Routed != 0 || babel.Routed != 0 {
		t.Errorf("routes outlive their origin: %+v, %+v", plain, babel)
	}
	if plain.Loops == 0 || babel.Loops != 0 || plain.Updates < 5*babel.Updates {
		t.Errorf("Bellman-Ford should loop and count to infinity, and Babel not: %+v, %+v", plain, babel)
	}
}

func TestBabelNeedsRequestsToGoRound(t *testing.T) {
	for _, protocol := range []Protocol{BellmanFord, Babel} {
		cost := Kill(ring(10), protocol, 0, 1, 1)
		if cost.Routed != 9 || (cost.Requests > 0) != (protocol == Babel) {
			t.Errorf("%s: %+v", protocol, cost)
		}
	}
}
