package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestGraphSurvivesAllItsFailures(t *testing.T) {
	const routers = 60
	for seed := range uint64(50) {
		links := randomGraph(rand.New(rand.NewPCG(seed, 0)), routers)
		whole, left := testbed{links: links}, testbed{links: links[1:]}
		for r := range routers {
			if degree := len(whole.friends(r)); degree < 3 || degree > 8 {
				t.Errorf("seed %d: router %d has %d links", seed, r, degree)
			}
		}
		reached := []int{victims}
		for i := 0; i < len(reached); i++ {
			for _, friend := range left.friends(reached[i]) {
				if friend >= victims && !slices.Contains(reached, friend) {
					reached = append(reached, friend)
				}
			}
		}
		if len(reached) != routers-victims {
			t.Errorf("seed %d: %d routers stay connected", seed, len(reached))
		}
	}
}

func TestProbesMeasureAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := probes{interval: probeInterval, pairs: make([]pair, 1)}
		datagram := make([]byte, 4)
		p.arrived(datagram)
		time.Sleep(probeInterval + 3*time.Second)
		if p.allArrive() {
			t.Error("the silence went unnoticed")
		}
		p.arrived(datagram)
		if outage, arrivals := p.take(); outage != 3*time.Second || arrivals != 2 || !p.allArrive() {
			t.Errorf("an outage of %v, and %d arrivals", outage, arrivals)
		}
	})
}
