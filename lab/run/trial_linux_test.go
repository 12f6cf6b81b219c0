package run

import (
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/trial"
	"lanternwick.org/wick/lab/workload"
)

func tryOnRing(t *testing.T, wick string, misdeed hostile.Misdeed, duration workload.Millis) Trial {
	t.Helper()
	options := optionsFor(t, ring(duration), wick)
	options.Observed = nil
	result, err := Try(t.Context(), options, &trial.Plan{Workload: options.Workload, Misdeed: misdeed, Suspects: []int{4}, Size: 51200})
	if result.Waits = nil; err != nil || len(result.Trouble) > 0 || result.Acts == 0 || result.Fetches < 20 {
		t.Fatalf("the trial tried nothing (%v): %+v", err, result)
	}
	expectNoProcessUses(t, options.Disks)
	return result
}

func TestReplaysCostRealRoutersNothing(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	if result := tryOnRing(t, "wick", hostile.Replay, 16_000); result.Failed > 0 || result.Stolen() > 0 {
		t.Errorf("%+v", result)
	}
}

func TestAFloodShowsInWhatRealRoutersHold(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	result := tryOnRing(t, "wick", hostile.FloodBlocks, 6000)
	if result.Stolen() > 0 || result.Claims < 100 || result.Claims > 4+result.Acts+400 || result.MemoryKiB == 0 || result.MeanCPU == 0 {
		t.Errorf("%+v", result)
	}
}

func TestATrialCatchesRoutersThatCheckNothing(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	if result := tryOnRing(t, gullibleName, hostile.Forge, 10_000); result.Misdelivered == 0 || result.Dispossessed == 0 {
		t.Errorf("%+v", result)
	}
}
