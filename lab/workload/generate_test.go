package workload

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestGeneratedWorkloadsAreValidAndRepeatable(t *testing.T) {
	long.Test(t)
	for _, shape := range []Shape{Lanternwick, Thin, Lossy} {
		for seed := range uint64(60) {
			recipe := NewRecipe(minRouters+int(seed*seed/8), seed)
			recipe.Shape, recipe.LoneFailures, recipe.FaultsPerS = shape, 2, 0.002
			w, err := Generate(recipe)
			if err != nil {
				t.Fatalf("%s, seed %d: %v", shape, seed, err)
			}
			again, _ := Generate(recipe)
			if _, err := Parse(w.Encode()); err != nil || again.Digest() != w.Digest() || len(w.LoneFailures()) < 2 {
				t.Fatalf("%s, seed %d: error %v, %d lone failures, or not repeatable", shape, seed, err, len(w.LoneFailures()))
			}
		}
	}
}

func TestAGeneratedSplitHasFlapsRivalsAndAHeal(t *testing.T) {
	for seed := range uint64(20) {
		recipe := NewRecipe(200, seed)
		recipe.Split = true
		w, err := Generate(recipe)
		if err != nil {
			t.Fatal(err)
		}
		counts := map[Action]int{}
		for _, e := range w.Events {
			counts[e.Do]++
		}
		if len(counts) != 4 || counts[Flap] != 10 || counts[Partition] != 1 || counts[Rival] == 0 || counts[Heal] != 1 {
			t.Errorf("seed %d has %v", seed, counts)
		}
	}
}

func TestTheBusiestBlocksCanBeKeptApart(t *testing.T) {
	routersOfBusiest := func(apart int) int {
		recipe := NewRecipe(300, 1)
		recipe.Apart = apart
		w, err := Generate(recipe)
		if err != nil {
			t.Fatal(err)
		}
		routers := map[string]bool{}
		for _, b := range w.Blocks[:20] {
			routers[fmt.Sprint(b.Holders)] = true
		}
		return len(routers)
	}
	if usual, apart := routersOfBusiest(0), routersOfBusiest(20); usual == 20 || apart != 20 {
		t.Errorf("the 20 busiest blocks have %d routers, and %d when they are kept apart", usual, apart)
	}
}
