package main

import (
	"cmp"
	"slices"
	"time"
)

// trips is how many random pairs of reader and owner are timed.
const trips = 100_000

// speed returns the median and the 99th percentile of a hello's round trip, with empty queues.
func (x *mesh) speed() (median, slowest time.Duration) {
	rtts, heralds := make([]time.Duration, trips), make([]herald, x.Heralds)
	for i := range rtts {
		reader, owner := x.rng.IntN(x.m.Routers()), x.rng.IntN(x.m.Routers())
		entry, toEntry := x.leg(x.entries, reader)
		guard, toGuard := x.leg(x.guards, owner)
		for h := range heralds {
			t := x.trees[x.rng.IntN(len(x.trees))]
			heralds[h] = herald{t.Metric[entry], t.RTT[entry] + t.RTT[guard]}
		}
		slices.SortFunc(heralds, func(a, b herald) int { return cmp.Compare(a.metric, b.metric) })
		winner := slices.MinFunc(heralds[:min(x.Race, len(heralds))], func(a, b herald) int { return cmp.Compare(a.rtt, b.rtt) })
		if !x.ByHerald && x.Guard.Pool > 0 && x.Entry.Pool > 0 {
			winner.rtt = (winner.rtt + x.trees[x.entries.drawn[reader]].RTT[guard]) / 2
		}
		rtts[i] = toEntry + winner.rtt + toGuard
	}
	slices.Sort(rtts)
	return rtts[trips/2], rtts[trips*99/100]
}

type herald struct {
	metric int32         // from the entry
	rtt    time.Duration // from the entry to the guard
}

// leg returns the router that a router's leg leads to, and its padded round trip.
func (x *mesh) leg(of legs, router int) (end int, rtt time.Duration) {
	if of.Pool == 0 {
		return router, 0
	}
	door, wait := of.drawn[router], x.rng.Float64()*float64(of.WaitMS)*float64(time.Millisecond)
	return x.doors[door], max(x.trees[door].RTT[router], of.radius[door]) + time.Duration(wait)
}
