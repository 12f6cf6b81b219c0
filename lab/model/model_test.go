package main

import (
	"math"
	"testing"

	"lanternwick.org/wick/lab/workload"
)

func TestModelAgreesWithArithmetic(t *testing.T) {
	w, err := workload.Generate(workload.NewRecipe(400, 1))
	if err != nil {
		t.Fatal(err)
	}
	plain := design{Legs: 2, Heralds: 2, Nearest: 1, DoorShare: 0.1}
	padded, direct := plain, plain
	padded.PadMillis, direct.Legs = 5000, 0

	// With guards drawn evenly, the best guess is right when the first hop observes.
	l := layOut(w, plain, 1).leaks()
	if l.Volume < 0.03 || l.Volume > 0.07 || l.Timing < 2*l.Volume || l.Flows > l.Volume/4 {
		t.Errorf("5%% of routers get %+v", l)
	}
	if l := layOut(w, padded, 1).leaks(); math.Abs(l.Timing-l.Volume) > 1e-6 {
		t.Errorf("clocks help although every leg is padded: %+v", l)
	}
	if three, one := layOut(w, plain, 1).speed(), layOut(w, direct, 1).speed(); three.Hops < 2.3*one.Hops || three.Hops > 3.3*one.Hops {
		t.Errorf("three random paths have %.1f hops, and one has %.1f", three.Hops, one.Hops)
	}
}
