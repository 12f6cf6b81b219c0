package sim_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

const page = 51200

func open(t *testing.T, name string) *workload.Workload {
	t.Helper()
	w, err := workload.Open("../../workloads/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func play(t *testing.T, w *workload.Workload, o sim.Options) *record.Run {
	t.Helper()
	return playSizes(t, w, o, []int{page})
}

func playSizes(t *testing.T, w *workload.Workload, o sim.Options, sizes []int) *record.Run {
	t.Helper()
	o.WatchRoutes, o.Warmup = true, 15*time.Second
	dir := t.TempDir()
	if err := sim.New(w, o).Play(t.Context(), dir, sim.Script{Sizes: sizes}); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestEveryKindOfEventKeepsThePromises(t *testing.T) {
	long.Heavy(t)
	for _, o := range []sim.Options{{}, {Ideal: true}, {Ideal: true, Warm: true, Public: true}, {Ideal: true, Legs: new(1)}, {Ideal: true, Legs: new(0)}} {
		t.Run(fmt.Sprint("ideal=", o.Ideal, ",default-legs=", o.Legs == nil, ",warm=", o.Warm), func(t *testing.T) {
			t.Parallel()
			r := report.Build(play(t, open(t, "small.json"), o))
			if err := r.Err(); err != nil {
				t.Error(err)
			}
			if main := r.Fetches["main"][page]; main.Scored != 292 || main.Failed != 0 {
				t.Errorf("%d of %d scored fetches failed, want 0 of 292", main.Failed, main.Scored)
			}
			if r.WorstRepair == nil || *r.WorstRepair < 500 || r.Disagreements == nil || r.LostClaims == nil || r.ClaimsSaved == nil {
				t.Errorf("a promise went unmeasured: %+v", r)
			}
		})
	}
}

func TestOneSeedGivesOneResult(t *testing.T) {
	long.Heavy(t)
	recipe := workload.NewRecipe(100, 5)
	recipe.BlocksEach, recipe.Fetching, recipe.Deadline, recipe.FaultsPerS = 0.3, 10_000, 5000, 0.01
	w, err := workload.Generate(recipe)
	if err != nil {
		t.Fatal(err)
	}
	for _, ideal := range []bool{false, true} {
		t.Run(fmt.Sprint("ideal=", ideal), func(t *testing.T) {
			t.Parallel()
			journal := func(seed uint64, workers int) *record.Journal {
				j := play(t, w, sim.Options{Seed: seed, Workers: workers, Ideal: ideal}).Journals[0]
				j.Header = record.Header{}
				return j
			}
			first := journal(1, 1)
			if len(first.Fetches) < 50 || !reflect.DeepEqual(first, journal(1, 4)) {
				t.Errorf("the journal, with %d fetches, depends on the number of cores", len(first.Fetches))
			}
			if reflect.DeepEqual(first.Fetches, journal(2, 2).Fetches) {
				t.Error("the seed makes no difference")
			}
		})
	}
}

func TestDeparture(t *testing.T) {
	long.Heavy(t)
	for _, legs := range []int{0, 2} {
		t.Run(fmt.Sprint("legs=", legs), func(t *testing.T) {
			t.Parallel()
			const owner, held = 17, 30
			w := open(t, "medium.json.gz")
			w.Blocks, w.Events, w.Loads = w.Blocks[:2*held], nil, nil
			for i := range w.Blocks {
				w.Blocks[i].Holders = []int{owner + i/held*(1+i)}
			}
			s := sim.New(w, sim.Options{Ideal: true, Legs: &legs, Warmup: 15 * time.Second, WatchRoutes: true, CountMessages: true})
			phases, err := s.Depart(t.Context(), owner)
			if err != nil {
				t.Fatal(err)
			}
			if formed, _ := s.Loops(); formed != 0 {
				t.Errorf("%d loops", formed)
			}
			gone, directions := phases[0].Own, int64(2*len(w.Links))
			if legs == 0 && (gone.Routed != 0 || gone.Updates < directions/2 || gone.Updates > 4*directions) {
				t.Errorf("a withdrawal over %d link directions: %+v", directions, gone)
			}
			for _, phase := range phases {
				if phase.Beacons != 0 || legs == 2 && phase.Own.Updates != 0 {
					t.Errorf("routing shows whose blocks they are: %+v", phase)
				}
			}
		})
	}
}

func TestTenTimesTheBlocksCostAsManyUpdates(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	updates := func(blocks int) float64 {
		w := open(t, "islands-600.json.gz")
		w.Blocks, w.Loads = w.Blocks[:blocks], nil
		w.Duration, w.Events = 20_000, w.Events[:2]
		w.Events[0].At, w.Events[1].At = 0, 10_000 // the two cuts
		return float64(*report.Build(play(t, w, sim.Options{Ideal: true, Warm: true})).Updates)
	}
	if few, many := updates(30), updates(300); few < 10_000 || many > 1.2*few {
		t.Errorf("%v updates with few blocks, and %v with many", few, many)
	}
}

func TestOneFailureOpensNoCrowdOfDoors(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w := open(t, "crowd-300.json.gz")
	s := sim.New(w, sim.Options{Ideal: true, Seed: 1, Follow: []int{}, Warmup: 15 * time.Second})
	s.RunUntil(s.Warmup)
	before := len(s.OpenDoors())
	s.Apply(workload.Event{Do: workload.Kill, Router: 4}) // the most central
	s.RunUntil(s.Now() + 10*time.Second)
	if after := len(s.OpenDoors()); after > before*5/4 {
		t.Errorf("%d doors became %d", before, after)
	}
}

func TestSampleHasWhatEventsAndSpecialLoadsTouch(t *testing.T) {
	w := open(t, "lanternwick-big-owner.json.gz")
	w.Events = append(w.Events, workload.Event{Do: workload.Forge, Block: 777})
	sample := sim.Sample(w, 3, 10, 1)
	for _, block := range []int{0, 2, 777, 24700, 24999} {
		if !slices.Contains(sample, block) {
			t.Errorf("block %d is not followed", block)
		}
	}
	if want := 300 + 1 + 3 + 10; len(sample) != want {
		t.Errorf("%d blocks, want %d", len(sample), want)
	}
}

func TestAnInterruptedWarmUpEndsWithItsCause(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	s := sim.New(open(t, "small.json"), sim.Options{Ideal: true, Warm: true, WatchRoutes: true})
	if err := s.Play(ctx, t.TempDir(), sim.Script{}); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
}
