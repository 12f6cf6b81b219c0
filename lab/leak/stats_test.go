package leak

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestShareMatchesWilsonsInterval(t *testing.T) {
	var trials []trial
	for i := range 100 {
		trials = append(trials, trial{cluster: i, hit: i < 10, blind: 0.01})
	}
	s := shareOf(trials)
	if math.Abs(s.Low-0.0552) > 1e-4 || math.Abs(s.High-0.1744) > 1e-4 || !s.Leaks() {
		t.Errorf("10 of 100 gave %+v", s)
	}
	if shareOf(nil) != nil {
		t.Error("no trials gave a share")
	}
}

func TestIntervalsCoverTheTruthWhenBlocksAreNamedTogether(t *testing.T) {
	const truth, rounds = 0.05, 400
	random, covered := rand.New(rand.NewPCG(1, 1)), 0
	for range rounds {
		var trials []trial
		for holder := range 500 {
			hit := random.Float64() < truth
			for range 1 + holder%10 {
				trials = append(trials, trial{cluster: holder, hit: hit})
			}
		}
		if s := shareOf(trials); s.Low <= truth && truth <= s.High {
			covered++
		}
	}
	if covered < rounds*92/100 {
		t.Errorf("%d of %d intervals hold the true share", covered, rounds)
	}
}

func TestSeparation(t *testing.T) {
	cases := []scored{{0, 1, false}, {1, 2, false}, {2, 2, true}, {3, 3, true}}
	if s := separationOf(cases); s.Value != 3.5/4 {
		t.Errorf("three wins and a tie in four pairs gave %v", s)
	}
	if separationOf(cases[:1]) != nil {
		t.Error("cases of one kind gave a separation")
	}
}
