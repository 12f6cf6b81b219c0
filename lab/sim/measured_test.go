package sim

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/workload"
)

func TestUntoldRoutersMeasureTheirUplinks(t *testing.T) {
	long.Test(t)
	w, err := workload.Generate(workload.NewRecipe(300, 1).For(workload.Usual))
	if err != nil {
		t.Fatal(err)
	}
	w.SharedUplinks, w.UnknownUplinks = true, true
	s := New(w, Options{Seed: 1, Follow: []int{}})
	s.RunUntil(6 * time.Second)
	m := map[[2]int]int{}
	for _, r := range s.routers {
		m[[2]int{r.knownKbit, r.node.UplinkKbit()}]++
	}
	t.Log(m, len(s.OpenDoors()))
	d := map[int]int{}
	for _, r := range s.OpenDoors() {
		d[r.knownKbit]++
	}
	t.Log(d)
}
