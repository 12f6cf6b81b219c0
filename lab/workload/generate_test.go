package workload

import "testing"

func TestGeneratedWorkloadsAreValidAndRepeatable(t *testing.T) {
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
