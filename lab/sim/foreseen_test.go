package sim

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/warm"
	"lanternwick.org/wick/lab/workload"
)

// Real runs start from the tolls that the lab computes, so those must stay close to what routers would set.
func TestTheLabForeseesTheTollsThatRoutersSet(t *testing.T) {
	long.Heavy(t)
	recipe := workload.NewRecipe(100, 1).For(workload.Even)
	recipe.Routers = 100
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	s := New(w, Options{Seed: 1, Ideal: true, Age: Settled, Warmup: 12 * time.Second, Hiding: node.Policy{DoorShare: 1}})
	s.RunUntil(s.launched - time.Second)
	var doors []int
	routers := s.doorRouters()
	for _, d := range s.routers[0].node.Census().Reachable() {
		doors = append(doors, routers[d.Address])
	}
	s.RunUntil(s.Warmup)
	sum, off := 0, 0
	for r, toll := range warm.Tolls(w, doors) {
		sum, off = sum+s.Tolls[r], off+max(toll-s.Tolls[r], s.Tolls[r]-toll)
	}
	if sum == 0 || off > sum/5 {
		t.Errorf("the routers' tolls add up to %d, and the lab's differ from them by %d in all", sum, off)
	}
}

func TestAForeseenMeshStartsWithItsTolls(t *testing.T) {
	long.Test(t)
	w, err := workload.Generate(workload.NewRecipe(100, 1))
	if err != nil {
		t.Fatal(err)
	}
	s := New(w, Options{Seed: 1, Ideal: true, Age: Foreseen, Warmup: 12 * time.Second, Hiding: node.Policy{DoorShare: 1}})
	s.RunUntil(s.launched + 2*bootSpread)
	sum := 0
	for i, r := range s.routers {
		if sum += s.Tolls[i]; r.node.Toll() != s.Tolls[i] {
			t.Errorf("router %d has a toll of %d, want %d", i, r.node.Toll(), s.Tolls[i])
		}
	}
	if sum == 0 {
		t.Error("no router has a toll")
	}
}
