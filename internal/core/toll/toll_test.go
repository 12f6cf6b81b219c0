package toll

import (
	"testing"

	"lanternwick.org/wick/internal/core/route"
)

// Whatever load each toll leaves, a router whose surroundings stand still comes to rest.
func TestATollNeverSwings(t *testing.T) {
	const uplink = 10.0
	for _, loads := range [][route.MaxToll + 1]float64{
		{5}, {40, 39, 38, 1}, {11, 9.5, 9.4, 2}, {90, 80, 70, 60, 50, 40, 30, 20, 15}, {10.1},
	} {
		for first := range loads {
			toll := first
			next := func() int { return step(toll, loads[toll], loads[max(toll-1, 0)], uplink) }
			for range route.MaxToll {
				toll = next()
			}
			if next() != toll || loads[toll] > uplink && toll < route.MaxToll || toll > 0 && loads[toll-1] < (1-spare)*uplink {
				t.Errorf("loads %v: from %d, the toll came to %d, and goes on to %d", loads, first, toll, next())
			}
		}
	}
}

func TestASmallMeshWantsLess(t *testing.T) {
	if small, large := wanted(1, 24), wanted(1, 900); small > large/25 || large != wanted(1, 3000) {
		t.Errorf("one crossing wants %g kbit/s among 24 doors, and %g among 900", small, large)
	}
}
