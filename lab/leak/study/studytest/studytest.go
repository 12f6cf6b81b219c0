// Package studytest runs small studies for tests. Those take minutes on two cores, so they
// are spread over several packages, each well within Go's time limit.
package studytest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/leak/study"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// Routers is the size of the mesh.
const Routers = 250

// Experiment is a small study. A fifth of the routers observe, so that few blocks give clear results.
type Experiment struct {
	study.Study
	Workload *workload.Workload
	Dir      string
}

// Run is RunHere in a parallel test.
func Run(t *testing.T, legs int, change func(*study.Study)) (*Experiment, *leak.Results) {
	t.Helper()
	t.Parallel()
	return RunHere(t, legs, change)
}

// RunHere plays and scores a study, after change has set it up.
func RunHere(t *testing.T, legs int, change func(*study.Study)) (*Experiment, *leak.Results) {
	t.Helper()
	long.Heavy(t)
	w, err := workload.Generate(workload.NewRecipe(Routers, 1))
	if err != nil {
		t.Fatal(err)
	}
	x := &Experiment{Workload: w, Dir: t.TempDir(), Study: study.Study{
		Options: sim.Options{Seed: 1, Public: true, Legs: &legs, Ideal: true, Warmup: 15 * time.Second, Workers: 1, Hiding: node.Policy{SelfTest: -1}},
		Shares:  []float64{0.2}, Owners: Routers / 2, Largest: 4, Probes: 8, Length: time.Minute,
	}}
	change(&x.Study)
	if err := x.Run(t.Context(), w, x.Dir); err != nil {
		t.Fatal(err)
	}
	results, err := x.Score(w, x.Dir)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := results[0].Print(&text); err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + text.String())
	return x, results[0]
}

// NamesAtLeast requires each analysis to name that share of owners.
func NamesAtLeast(t *testing.T, r *leak.Results, least float64, analyses ...string) {
	t.Helper()
	for _, name := range analyses {
		if share := r.Naming[name].All; !share.Leaks() || share.Value < least {
			t.Errorf("%s named %v, and should name at least %v of them", name, share, least)
		}
	}
}

// Finds requires each analysis to show a leak.
func Finds[R interface{ Leaks() bool }](t *testing.T, results map[string]R, analyses ...string) {
	t.Helper()
	for _, name := range analyses {
		if !results[name].Leaks() {
			t.Errorf("%s missed the leak: %v", name, results[name])
		}
	}
}

// allowance is a multiple of a blind guess. It is over 1, since one of so many 95% intervals may well miss that.
const allowance = 2

// RoutingTellsNothing requires each analysis of routing to stay within the allowance.
// It does not hold for blocks that are claimed at one moment, which that alone links.
func RoutingTellsNothing(t *testing.T, r *leak.Results) {
	t.Helper()
	if err := RoutingExceeds(r, allowance); err != nil {
		t.Error(err)
	}
}

// RoutingExceeds names each analysis of routing that surely beats a multiple of a blind guess.
func RoutingExceeds(r *leak.Results, timesBlind float64) (err error) {
	check := func(name string, share *leak.Share) {
		if strings.HasPrefix(name, "routing-") && share.Low > timesBlind*share.Blind {
			err = errors.Join(err, fmt.Errorf("%s was right for %v, against %.2f%% blind", name, share, 100*share.Blind))
		}
	}
	for name, n := range r.Naming {
		check(name, n.All)
		check(name, n.Friends)
	}
	for name, share := range r.Linking {
		check(name, share)
	}
	return err
}

// Load returns the logs, and makes all who kept them the workload's observers.
func (x *Experiment) Load(t *testing.T) (observe.Manifest, []*observe.Log) {
	t.Helper()
	manifest, logs, err := observe.Load(x.Dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, log := range logs {
		x.Workload.Observers = append(x.Workload.Observers, log.Router)
	}
	return manifest, logs
}
