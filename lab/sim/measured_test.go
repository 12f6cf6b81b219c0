package sim

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/workload"
)

// No door opens to make up a number here, so only wide lines have one.
func TestUntoldRoutersMeasureTheirUplinksBeforeTheyOpenDoors(t *testing.T) {
	long.Test(t)
	w, err := workload.Generate(workload.NewRecipe(80, 1))
	if err != nil {
		t.Fatal(err)
	}
	w.SharedUplinks, w.UnknownUplinks = true, true
	o := Options{Seed: 1, Follow: []int{}}
	o.Hiding.MinDoors = -1
	s := New(w, o)
	s.RunUntil(6 * time.Second)
	if len(s.OpenDoors()) == 0 {
		t.Error("no door is open")
	}
	for _, r := range s.OpenDoors() {
		if r.knownKbit < 50_000 {
			t.Errorf("router %d opened a door on %d kbit/s", r.Number, r.knownKbit)
		}
	}
	for _, r := range s.routers {
		found := r.node.UplinkKbit()
		if found > 2*r.knownKbit || found < r.knownKbit/2 {
			t.Errorf("router %d measured %d kbit/s, and has %d", r.Number, found, r.knownKbit)
		}
		r.kill()
		if r.boot(s.Now()); r.node.UplinkKbit() != found {
			t.Errorf("router %d had measured %d kbit/s, and starts again with %d", r.Number, found, r.node.UplinkKbit())
		}
	}
}
