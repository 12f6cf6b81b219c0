package main

import (
	"slices"
	"time"

	"lanternwick.org/wick/lab/workload"
)

// speed is what a design costs readers.
type speed struct {
	Hops       float64
	P50, P99   time.Duration // round trip with empty queues
	Overloaded float64       // share of traffic that crosses an overloaded link
	SmallHit   float64       // share of fetches that do
	Gbit       float64       // what arrives if each link scales its load down to fit
}

type direction struct{ from, to int32 }

// path lists the links that a reply takes from a holder to the reader, and their round trip.
func (x *mesh) path(reader, block int) (path []direction, rtt time.Duration) {
	herald := slices.MinFunc(x.heralds[block], func(a, b int) int { return int(x.tree(a).Metric[reader] - x.tree(b).Metric[reader]) })
	walk := func(from, root int, outwards bool) time.Duration {
		t := x.tree(root)
		for r := int32(from); t.Next[r] >= 0; r = t.Next[r] {
			if outwards {
				path = append(path, direction{t.Next[r], r})
			} else {
				path = append(path, direction{r, t.Next[r]})
			}
		}
		return t.RTT[from]
	}
	rtt = walk(reader, herald, true)
	if x.Legs == 0 {
		return path, rtt
	}
	holder := x.w.Blocks[block].Holders[0]
	firstDoor := herald
	if x.Legs == 2 {
		firstDoor = x.guard[holder]
		rtt += walk(firstDoor, herald, false)
	}
	rtt += max(walk(holder, firstDoor, false), x.pad(firstDoor))
	return path, rtt + time.Duration(x.rng.Float64()*float64(x.WaitMillis)*float64(time.Millisecond))
}

// speed routes the workload's largest load over fixed cheapest paths.
func (x *mesh) speed() speed {
	load := slices.MaxFunc(x.w.Loads, func(a, b workload.Load) int { return a.Count() - b.Count() })
	only := *x.w
	only.Loads = []workload.Load{load}
	var (
		s     speed
		rtts  []time.Duration
		paths [][]direction
		kbits []float64
		total float64
	)
	offered := map[direction]float64{}
	for _, f := range only.Fetches() {
		if len(x.w.Blocks[f.Block].Holders) == 0 {
			continue
		}
		path, rtt := x.path(f.Client, f.Block)
		kbit := float64(f.Bytes) * 8 / 1000 / (load.End - load.Start).Duration().Seconds()
		for _, d := range path {
			offered[d] += kbit
		}
		rtts, paths, kbits, total = append(rtts, rtt), append(paths, path), append(kbits, kbit), total+kbit
	}
	for i, path := range paths {
		fits := 1.0
		for _, d := range path {
			fits = min(fits, float64(x.m.Link(int(d.from), int(d.to)).Kbit)/offered[d])
		}
		if fits < 1 {
			s.Overloaded += kbits[i] / total
			s.SmallHit += 1 / float64(len(paths))
		}
		s.Gbit += kbits[i] * fits / 1e6
		s.Hops += float64(len(path)) / float64(len(paths))
	}
	slices.Sort(rtts)
	s.P50, s.P99 = rtts[len(rtts)/2], rtts[len(rtts)*99/100]
	return s
}
