package node_test

import (
	"slices"
	"testing"
	"time"
)

func TestNobodysPagesGoByTheDoorOfARouterBehindASlowLine(t *testing.T) {
	for seed := range uint64(3) {
		m, remote := withOutsiders(t, 10, 4, seed)
		for i, r := range remote {
			r.adjust, r.delay = nil, 600*time.Millisecond
			r.join(m.routers[2*i])
		}
		m.start().run(20 * time.Second)
		for _, r := range remote {
			if door := r.node.Door().Address(); r.node.Table().Originating(door) || slices.Contains(m.routers[0].node.Guards(), door) {
				t.Errorf("seed %d: router %d offers its door", seed, r.number)
			}
		}
	}
}
