package hide

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/route"
)

// Owners sign whenever they see calm, each time in one burst.
func TestBurstsOfBeaconsBuyCalmInProportion(t *testing.T) {
	for _, burst := range []uint64{10, 100, 400} {
		var mesh turmoil
		var stats route.Stats
		const hour = 3600
		for second := range time.Duration(hour) {
			if !mesh.lasts(second * time.Second) {
				stats.Verified += burst
				stats.Renewed += burst
			}
			mesh.note(second*time.Second, stats)
		}
		if rate := float64(stats.Renewed) / hour; rate < 3 || rate > 5 {
			t.Errorf("bursts of %d come to %.1f beacons a second", burst, rate)
		}
	}
}

func TestOrdinaryChurnIsNoTurmoil(t *testing.T) {
	var mesh turmoil
	var stats route.Stats
	repair := func(from, to time.Duration, perSecond uint64) (seconds int) {
		for second := from; second < to; second++ {
			stats.Repairs += perSecond
			if mesh.note(second*time.Second, stats); mesh.lasts(second * time.Second) {
				seconds++
			}
		}
		return seconds
	}
	if churn, split, after := repair(60, 600, 100), repair(600, 605, 5000), repair(605, 900, 0); churn != 0 || split != 5 || after > 60 {
		t.Error(churn, split, after)
	}
}
