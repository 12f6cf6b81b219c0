package hide

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/route"
)

// Owners sign whenever they see calm, each time in one burst.
func TestBurstsOfBeaconsBuyCalmInProportion(t *testing.T) {
	for _, burst := range []uint64{10, 100, 400} {
		var mesh turmoil
		var stats route.Stats
		for now := time.Duration(0); now < time.Hour; now += time.Second {
			if !mesh.lasts(now) {
				stats.Verified += burst
				stats.Renewed += burst
			}
			mesh.note(now, stats)
		}
		if rate := float64(stats.Renewed) / time.Hour.Seconds(); rate < 3 || rate > 5 {
			t.Errorf("bursts of %d come to %.1f beacons a second", burst, rate)
		}
	}
}

func TestOrdinaryChurnIsNoTurmoil(t *testing.T) {
	var mesh turmoil
	var stats route.Stats
	repair := func(from, to time.Duration, perSecond uint64) (seconds int) {
		for now := from; now < to; now += time.Second {
			stats.Repairs += perSecond
			if mesh.note(now, stats); mesh.lasts(now) {
				seconds++
			}
		}
		return seconds
	}
	const at, over = 10 * time.Minute, 10*time.Minute + 5*time.Second
	if churn, split, after := repair(time.Minute, at, 100), repair(at, over, 5000), repair(over, time.Hour, 0); churn != 0 || split != 5 || after > 60 {
		t.Error(churn, split, after)
	}
}
