package daemon

import "testing"

func TestRoomForGarbageIsSmallAtEverySize(t *testing.T) {
	for _, c := range []struct {
		liveMiB       uint64
		resting, busy int
	}{{1, 20, 150}, {10, 20, 60}, {30, 20, 20}, {60, 10, 10}, {500, 8, 8}} {
		resting, busy := collectorPercent(c.liveMiB<<20, 1<<20, false), collectorPercent(c.liveMiB<<20, 1<<20, true)
		if resting != c.resting || busy != c.busy {
			t.Errorf("%d MiB get %d%% at rest and %d%% when busy", c.liveMiB, resting, busy)
		}
	}
}

func TestAHeapOfFlowsIsCollectedSeldom(t *testing.T) {
	for _, busy := range []bool{false, true} {
		if percent := collectorPercent(100<<20, 50<<20, busy); percent != 25 {
			t.Errorf("50 MiB of flows among 100 get %d%%", percent)
		}
	}
}

func TestGarbageDoesNotTakeALargeRouterPastItsAim(t *testing.T) {
	const live = 80 << 20
	if percent := collectorPercent(live, live, true); live+live/100*percent > 105<<20 {
		t.Errorf("80 MiB of flows get %d%%", percent)
	}
}
