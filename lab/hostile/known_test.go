package hostile_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// Whether a reader is caught in so small a mesh depends on the random draws.
func TestMintedDoorsHoldUpNoReaderOfAYoungMesh(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	recipe := workload.NewRecipe(80, 11)
	recipe.Split, recipe.Fetching = true, 100_000
	knownbug.Unsteady(t, "minted-doors-hold-up-a-young-mesh", latePages(t, recipe, hostile.SeizeFallbacks, 1))
}

// Which paths cross one depends on the random draws.
func TestPagesGoRoundManyBlackHoles(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	recipe := workload.NewRecipe(80, 23)
	recipe.Fetching = 60_000
	knownbug.Unsteady(t, "droppers-still-cost-pages", latePages(t, recipe, hostile.BlackHole, 10))
}

// latePages plays a young mesh with so many hostile routers, and returns an error if a page was late or failed.
func latePages(t *testing.T, recipe workload.Recipe, misdeed hostile.Misdeed, suspects int) error {
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	s := sim.New(w, sim.Options{Seed: 1, Ideal: true, Public: true, Warmup: 25 * time.Second, WatchRoutes: true, Workers: 1})
	result, err := s.Try(t.Context(), &trial.Plan{Workload: w, Misdeed: misdeed, Suspects: trial.Suspects(w, suspects, 1), Size: 51200})
	if err != nil || result.Acts == 0 || len(result.Waits) == 0 || result.Stolen() > 0 {
		t.Fatalf("%v: %+v", err, result)
	}
	if longest := slices.Max(result.Waits); result.Failed > 0 || longest > workload.RepairLimit {
		return fmt.Errorf("%d of %d pages failed, and the slowest of the rest took %d ms", result.Failed, result.Fetches, longest)
	}
	return nil
}
