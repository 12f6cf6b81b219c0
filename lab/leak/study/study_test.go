package study_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/leak/study/studytest"
)

func TestDefaultsLeaveOnlyTheFirstHop(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// The last run is judged alone, and all three are judged together, which shows smaller leaks.
	var r *leak.Results
	pooled := leak.NewScorer()
	for _, seed := range []uint64{3, 2, 1} {
		var x *studytest.Experiment
		x, r = studytest.RunHere(t, 2, func(s *study.Study) { s.ClaimLate, s.Options.Seed = true, seed })
		if err := studytest.RoutingExceeds(r, 4); err != nil {
			t.Error(err)
		}
		if err := x.AddTo(pooled, x.Workload, x.Dir); err != nil {
			t.Fatal(err)
		}
	}
	studytest.RoutingTellsNothing(t, r)
	studytest.RoutingTellsNothing(t, pooled.Results())
	// An observer that is the first hop cannot be hidden from; nothing may add to that.
	studytest.NamesAtLeast(t, r, 0.1, "traffic-volume", "traffic-padded")
	const fullLine = "traffic-full-line"
	for name := range r.Naming {
		if err := namesMoreThanFirstHops(r, name); err != nil && name != fullLine {
			t.Error(err)
		}
	}
	studytest.Finds(t, r.Linking, "traffic-leg", "traffic-guard", "flows-guard")
	t.Run(fullLine, func(t *testing.T) {
		knownbug.Expect(t, "friend-notices-a-full-line", namesMoreThanFirstHops(r, fullLine))
	})
}

// namesMoreThanFirstHops returns an error if the analysis names more owners than have an observer as their first hop.
func namesMoreThanFirstHops(r *leak.Results, analysis string) error {
	if share := r.Naming[analysis].All; share.Low > 0.2 {
		return fmt.Errorf("%s named %v, more than the observers' share", analysis, share)
	}
	return nil
}

func TestTrustedFirstHopsHideOwnersBehindTheirFriends(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Trust = true })
	studytest.NamesAtLeast(t, r, 0.02, "traffic-behind")
	if share := r.Naming["traffic-volume"].All; share.High > 0.1 {
		t.Errorf("no observer is a first hop, yet the router before one is the owner for %v", share)
	}
}

func TestStrangersCannotTraceAnUnlistedBlock(t *testing.T) {
	long.Test(t)
	_, r := studytest.Run(t, 2, func(s *study.Study) { s.Options.Public = false })
	for name, n := range r.Naming {
		if strings.HasPrefix(name, "traffic-") && n.All.Low > 2*n.All.Blind {
			t.Errorf("%s named %v without the link", name, n.All)
		}
	}
}
