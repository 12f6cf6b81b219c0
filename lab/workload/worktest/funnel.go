// Package worktest has a workload whose result follows from arithmetic, for testing both the simulator and real runs.
package worktest

import (
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const (
	// FunnelKbit is the rate of each link out of the Funnel's holder, which is router 0.
	FunnelKbit = 4000
	// The holder's lines are full from fullFrom until the end.
	fullFrom, duration workload.Millis = 4000, 10_000
	// With this seed, the holder reads nothing from itself in 20 s.
	neverTheHolder = 147
)

// Funnel is a ring of wide links, but for the four on which its one site's router sends. The site is asked for
// four times what one of those carries. With no legs, its answers leave by all of them.
func Funnel() *workload.Workload {
	const routers = 8
	w := &workload.Workload{
		Format: workload.Version, Name: "funnel", Duration: duration, Routers: []int{0, 1, 2, 3, 4, 5, 6, 7},
		Blocks: []workload.Block{{Services: 1, Holders: []int{0}}},
		Loads: []workload.Load{{
			Name: "main", End: duration, PerS: 2, Blocks: workload.BlockRange{Count: 1},
			Sizes: []workload.Size{{Bytes: 1 << 20, Weight: 1}}, Deadline: duration, Seed: neverTheHolder,
		}},
	}
	wide := workload.Direction{DelayUS: 5000, RateKbit: 100_000}
	for a := range routers {
		for _, b := range []int{(a + 1) % routers, (a + 2) % routers} {
			l := workload.Link{A: min(a, b), B: max(a, b), AToB: wide, BToA: wide}
			if l.A == 0 {
				l.AToB.RateKbit = FunnelKbit
			}
			w.Links = append(w.Links, l)
		}
	}
	return w
}

// DeliveredShare is the rate at which a Funnel's readers got their bytes, as a multiple of FunnelKbit.
func DeliveredShare(run *record.Run) float64 {
	var bytes int64
	for _, s := range run.Journals[0].Samples {
		if fullFrom < s.At && s.At <= duration {
			bytes += *s.Delivered
		}
	}
	return float64(bytes*8) / float64(duration-fullFrom) / FunnelKbit
}
