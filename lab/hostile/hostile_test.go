package hostile_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

// try sets hostile routers in a mesh of 40, over real tunnels and under churn.
func try(t *testing.T, misdeed hostile.Misdeed, count int, fetching, deadline workload.Millis) sim.Trial {
	t.Helper()
	recipe := workload.NewRecipe(40, 3)
	recipe.BlocksEach, recipe.FetchesPerS, recipe.FaultsPerS = 0.5, 0.15, 0.003
	recipe.Fetching, recipe.Deadline = fetching, deadline
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	s := sim.New(w, sim.Options{Seed: 1, Warmup: 12 * time.Second, WatchRoutes: true, Workers: 1})
	suspects := trial.Suspects(w, count, 1)
	switch door := s.Router(suspects[0]).Door(); misdeed {
	case hostile.DropGuard:
		s.Hiding.FirstGuard = door // left to chance, it might guard no owner
	case hostile.DropHerald, hostile.SwallowReply:
		// Left to chance, it might herald nothing. This way no block can be rid of it.
		s.Hiding.Draw = func(_ claim.Address, heralds []claim.Address) []claim.Address {
			if !slices.Contains(heralds, door) {
				heralds[0] = door
			}
			return heralds
		}
	}
	result, err := s.Try(t.Context(), &trial.Plan{Workload: w, Misdeed: misdeed, Suspects: suspects, Size: 51200})
	if err != nil {
		t.Fatal(err)
	}
	result.Waits = nil
	if result.Acts == 0 || result.Fetches < 20 {
		t.Fatalf("the trial tried nothing: %+v", result)
	}
	if result.Misdelivered+result.Replayed+result.Dispossessed > 0 || result.LongestLoop > workload.RepairLimit.Duration() {
		t.Errorf("a promise was broken: %+v", result)
	}
	// A link holds 65,536 flows before it sheds some, and a friend may have 24 MiB waiting.
	if result.FlowPorts > workload.MaxLinks<<16 || result.QueuedBytes > 24<<20 {
		t.Errorf("an honest router holds too much: %+v", result)
	}
	return result
}

func TestMisdeedsThatMustCostNoFetch(t *testing.T) {
	long.Test(t)
	for _, misdeed := range []hostile.Misdeed{hostile.Replay, hostile.Mute, hostile.Flap, hostile.Garbage, hostile.SeizeFallbacks, hostile.LieDigests} {
		t.Run(string(misdeed), func(t *testing.T) {
			if misdeed != hostile.Replay && misdeed != hostile.Garbage {
				long.Heavy(t)
			}
			t.Parallel()
			if result := try(t, misdeed, 2, 30_000, 30_000); result.Failed > 0 {
				t.Errorf("%+v", result)
			}
		})
	}
}

func TestFloodsCostNoFetch(t *testing.T) {
	long.Heavy(t)
	for _, misdeed := range []hostile.Misdeed{
		hostile.FloodBlocks, hostile.FloodDoors, hostile.FloodClaims, hostile.FloodBeacons,
		hostile.FloodFlows, hostile.FloodHandshakes, hostile.FloodHellos,
	} {
		t.Run(string(misdeed), func(t *testing.T) {
			t.Parallel()
			if result := try(t, misdeed, 1, 6000, 6000); result.Failed > 0 {
				t.Errorf("%+v", result)
			}
		})
	}
}

// Every fetch must get round the best connected router.
func TestReadersAndOwnersGoRoundDroppers(t *testing.T) {
	long.Heavy(t)
	for _, misdeed := range []hostile.Misdeed{
		hostile.Forge, hostile.Lie, hostile.BlackHole, hostile.Deaf,
		hostile.DropTransit, hostile.DropSessions, hostile.DropBulk,
		hostile.DropEntry, hostile.DropHerald, hostile.SwallowReply, hostile.DropGuard,
	} {
		t.Run(string(misdeed), func(t *testing.T) {
			t.Parallel()
			if result := try(t, misdeed, 1, 60_000, 60_000); result.Failed > 0 {
				t.Errorf("%+v", result)
			}
		})
	}
}
