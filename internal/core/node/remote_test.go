package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestNobodysPagesGoByTheDoorOfARouterBehindASlowLine(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		m, remote := withOutsiders(t, 10, 4, seed)
		for i, r := range remote {
			r.Adjust, r.Delay = nil, 600*time.Millisecond
			join(r, m.Routers[2*i])
		}
		m.Start().Run(20 * time.Second)
		for _, r := range remote {
			if door := r.Node.Door().Address(); r.Node.Table().Originating(door) || slices.Contains(m.Routers[0].Node.Guards(), door) {
				t.Errorf("seed %d: router %d offers its door", seed, r.Number)
			}
		}
	}
}
