package main

import (
	"fmt"
	"math"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/lab/workload"
)

func TestModelAgreesWithArithmetic(t *testing.T) {
	w, err := workload.Generate(workload.NewRecipe(400, 1))
	if err != nil {
		t.Fatal(err)
	}
	bare := role{Pool: 1, Most: math.MaxInt, Least: 1}
	plain := design{Heralds: 1, Race: 1, ByHerald: true, Penalty: 40, Doors: [3]float64{0.1, 0.1, 0.1}, Guard: bare, Entry: bare}
	padded, direct := plain, plain
	padded.Guard.WaitMS, direct.Guard.Pool, direct.Entry.Pool = 20_000, 0, 0

	// With doors drawn evenly, the best guess is right when the first hop observes.
	x := layOut(w, plain, 1)
	for _, l := range []leaks{x.leaks(x.guards), x.leaks(x.entries)} {
		if l.Volume < 0.03 || l.Volume > 0.07 || l.Timing < 2*l.Volume || l.Door > l.Volume/4 {
			t.Errorf("5%% of routers get %+v", l)
		}
	}
	if x := layOut(w, padded, 1); math.Abs(x.leaks(x.guards).Timing-x.leaks(x.guards).Volume) > 1e-3 {
		t.Errorf("clocks help although every leg is blurred: %+v", x.leaks(x.guards))
	}
	four, _ := x.speed()
	if two, _ := layOut(w, direct, 1).speed(); four < two*17/10 || four > two*22/10 {
		t.Errorf("four random paths take %v, and two take %v", four, two)
	}
}

func TestChoosingTheWiderGuardNamesMoreOwners(t *testing.T) {
	w, err := workload.Generate(workload.NewRecipe(400, 1))
	if err != nil {
		t.Fatal(err)
	}
	first := defaults
	first.Wider = false
	x, y := layOut(w, defaults, 1), layOut(w, first, 1)
	if wider, first := x.leaks(x.guards), y.leaks(y.guards); wider.Volume <= first.Volume {
		t.Errorf("the wider guard gives %+v, and the first %+v", wider, first)
	}
	for router := range w.Routers {
		sum := 0.0
		for _, chances := range x.guards.chance {
			sum += float64(chances[router])
		}
		if math.Abs(sum-1) > 1e-4 {
			t.Fatalf("the chances of router %d add up to %v", router, sum)
		}
	}
}

func TestObserversGainNothingByLeavingTheirLinksOutOfTheirMetrics(t *testing.T) {
	w, err := workload.Generate(workload.NewRecipe(400, 1))
	if err != nil {
		t.Fatal(err)
	}
	undercut := defaults
	undercut.Undercut = true
	x, y := layOut(w, defaults, 1), layOut(w, undercut, 1)
	var breach error
	if honest, hostile := x.leaks(x.guards).Timing, y.leaks(y.guards).Timing; hostile > 1.1*honest {
		breach = fmt.Errorf("they name %.1f%% of owners, and honest ones %.1f%%", 100*hostile, 100*honest)
	}
	knownbug.Expect(t, "undercutting-observers-name-more", breach)
}
