package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestARouterReckonsItsAbsenceOverRestartsAndSleeps(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 3, 1).Start()
	r := m.Routers[0]
	away := func(hours int64, restarts bool) float64 {
		if r.Skew += hours * 3600; restarts {
			r.Kill()
			r.Start()
		}
		m.Run(11 * time.Minute)
		return r.Node.Census().Absence.Share()
	}
	if share := away(0, true); share > 0.001 {
		t.Errorf("after a quick restart: %.3f", share)
	}
	if share := away(10_000, true); share < 0.12 || share > 0.15 {
		t.Errorf("after one long outage: %.3f", share)
	}
	if share := away(16, false); share < 0.20 || share > 0.22 {
		t.Errorf("after a night's sleep too: %.3f", share)
	}
	if share := away(-500, true); share < 0.20 || share > 0.22 {
		t.Errorf("after its clock was put back: %.3f", share)
	}
}

func TestARouterThatSleepsOpensADoorOnlyWhileThereAreTooFew(t *testing.T) {
	long.Test(t)
	for minDoors, want := range map[int]int{4: 0, 128: 4} {
		m := nodemesh.New(t, 12, 1)
		for i, r := range m.Routers {
			r.Friends = nil
			for _, step := range []int{1, 2, 3, 9, 10, 11} {
				r.Friends = append(r.Friends, (i+step)%12)
			}
			r.Adjust = func(c *node.Config) { c.UplinkKbit, c.Hiding.MinDoors = 100_000, minDoors }
			if i%3 == 0 {
				r.State = node.SleepersState()
			}
		}
		m.Start().Run(time.Minute)
		open := map[bool]int{}
		for i, r := range m.Routers {
			if r.Node.Door().Open() {
				open[i%3 == 0]++
			}
		}
		if open[false] != 8 || open[true] != want {
			t.Errorf("where %d doors are enough, %d of 8 steady routers and %d of 4 sleepers have one", minDoors, open[false], open[true])
		}
	}
}
