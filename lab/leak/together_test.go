package leak_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/hide"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// startSpreads has one holder after another claim a block, and returns how far apart each block's heralds
// began. It sets apart the blocks whose guard is a herald too, since they are too few to move a study's figures.
func startSpreads(t *testing.T, policy hide.Policy) (byGuardHeralds map[bool][]time.Duration) {
	const blocks, step, claimGap = 50, 10 * time.Millisecond, 2 * time.Second
	w, err := workload.Generate(workload.NewRecipe(100, 1))
	if err != nil {
		t.Fatal(err)
	}
	w.Blocks, w.Events = make([]workload.Block, blocks), nil
	mesh := sim.New(w, sim.Options{Seed: 1, Ideal: true, Warmup: 15 * time.Second, Workers: 1, Hiding: policy})
	mesh.RunUntil(mesh.Warmup)
	byGuardHeralds = map[bool][]time.Duration{}
	for block := range blocks {
		mesh.Apply(workload.Event{Do: workload.Claim, Block: block, Router: block})
		began := map[*sim.Router]time.Duration{}
		for range claimGap / step {
			mesh.RunUntil(mesh.Now() + step)
			for _, r := range mesh.Routers() {
				if r.Node().Table().Originating(mesh.Address(block)) && began[r] == 0 {
					began[r] = mesh.Now()
				}
			}
		}
		starts := slices.Collect(maps.Values(began))
		if len(starts) < 2 {
			t.Fatalf("block %d has %d heralds", block, len(starts))
		}
		guard := mesh.Router(block).Node().Hider().Guards()[0]
		guardHeralds := slices.Contains(mesh.Router(block).Node().Block(mesh.Address(block)).Heralds, guard)
		byGuardHeralds[guardHeralds] = append(byGuardHeralds[guardHeralds], slices.Max(starts)-slices.Min(starts))
	}
	return byGuardHeralds
}

func TestHeraldsBeginTogetherEvenIfOneIsTheGuard(t *testing.T) {
	t.Parallel()
	const tick = 20 * time.Millisecond // on which routers send their changes
	for _, noPad := range []bool{false, true} {
		spreads := startSpreads(t, hide.Policy{Heralds: claim.MaxHeralds, NoPad: noPad, SelfTest: -1})
		for _, guardHeralds := range []bool{false, true} {
			list := slices.Sorted(slices.Values(spreads[guardHeralds]))
			if len(list) < 3 {
				t.Fatalf("only %d blocks have guardHeralds %v", len(list), guardHeralds)
			}
			if median := list[len(list)/2]; median > tick != noPad {
				t.Errorf("with noPad %v and guardHeralds %v, heralds began %v apart", noPad, guardHeralds, median)
			}
		}
	}
}
