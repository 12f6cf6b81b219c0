package sim_test

import (
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload/worktest"
)

func TestASharedUplinkBoundsWhatAHolderDelivers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, ideal := range []bool{false, true} {
		for _, shared := range []bool{false, true} {
			w := worktest.Funnel()
			w.SharedUplinks = shared
			share := worktest.DeliveredShare(playSizes(t, w, sim.Options{Ideal: ideal, Legs: new(0)}, nil))
			t.Logf("ideal %v, shared %v: %.2f times the uplink", ideal, shared, share)
			if shared && (share < 0.75 || share > 1) || !shared && share < 1.3 {
				t.Error("that is not what the rates allow")
			}
		}
	}
}
