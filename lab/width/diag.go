package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
)

// loads gives each router's expected Mbit/s sent: own, as first hop of a guard leg, rest of it, middle, entry leg.
func (x *layout) loads(seed uint64) [][5]float64 {
	g, rng := x.g, rand.New(rand.NewPCG(seed, 1))
	n := len(g.out)
	out := make([][5]float64, n)
	total := 0.0
	for _, f := range g.w.Fetches() {
		total += float64((f.Bytes+65535)/65536*65536) * 8e-6 / 0.9
	}
	total /= float64(g.w.Loads[0].End+g.w.Loads[0].Tail) / 1000
	gw, ew := make([]float64, len(g.doors)), make([]float64, len(g.doors))
	for _, b := range g.w.Blocks {
		if len(b.Holders) == 0 {
			continue
		}
		h := int32(b.Holders[0])
		d, w := draw(x.guards[h], rng), total/float64(len(g.w.Blocks))
		gw[d] += w
		for i, l := range x.legPaths(h, d)[0] {
			out[g.from(l)][min(i, 2)] += w
		}
	}
	for r := range int32(n) {
		d := draw(x.entries[r], rng)
		ew[d] += 1 / float64(n)
		for _, l := range x.leg2(r, d) {
			out[g.to[l]][4] += total / float64(n)
		}
	}
	for a, w := range gw {
		for b, v := range ew {
			for _, l := range g.path(nil, x.fast.trees[b], g.doors[a]) {
				out[g.from(l)][3] += w * v
			}
		}
	}
	return out
}

func (x *layout) diag() string {
	g, ld := x.g, x.loads(1)
	sum := func(r int) (s float64) {
		for _, v := range ld[r] {
			s += v
		}
		return s
	}
	var rs []int
	over, excess, tolled, ts := 0, 0.0, 0, int32(0)
	plain := g.costs(x.Fast)
	toll := func(r int) int32 { l := g.out[r][0] ^ 1; return x.fast.cost[l] - plain[l] }
	for r := range ld {
		rs = append(rs, r)
		if sum(r) > 0.7*g.uplink[r] {
			over++
		}
		excess += max(0, sum(r)-0.7*g.uplink[r])
		if toll(r) > 0 {
			tolled++
			ts += toll(r)
		}
	}
	slices.SortFunc(rs, func(a, b int) int { return int(1e6 * (sum(b)/g.uplink[b] - sum(a)/g.uplink[a])) })
	if os.Getenv("DIAG") != "" {
		for _, r := range rs[:30] {
			fmt.Printf("r%4d up %4.0f deg %2d door %5v toll %d est %5.1f use %.2f  %.1f\n", r, g.uplink[r], len(g.out[r]), slices.Contains(g.doors, int32(r)), toll(r), 17*g.local(x.fast, int32(r), 0, 1, 12, 0), sum(r)/g.uplink[r], ld[r])
		}
	}
	if os.Getenv("ALL") != "" {
		var zs, ratio []float64
		for r := range ld {
			z := 0.0
			for _, t := range x.fast.trees {
				z += math.Exp(-float64(t.metric[r]) / 12)
			}
			if e := 17 * g.local(x.fast, int32(r), 0, 1, 12, 0); e > 0.7*g.uplink[r] {
				zs, ratio = append(zs, z), append(ratio, sum(r)/e)
			}
		}
		fmt.Fprintf(os.Stderr, "n %d doors %d: hot %d z %.1f %.1f %.1f ratio %.2f %.2f %.2f\n", len(ld), len(g.doors), len(zs), at(zs, .1), at(zs, .5), at(zs, .9), at(ratio, .1), at(ratio, .5), at(ratio, .9))
	}
	lost, vary := 0.0, 0.0
	if x.before != nil {
		for r, cs := range x.guards {
			for _, c := range cs {
				t, first := x.leg.trees[c.door], x.before.trees[c.door].next[r]
				if s := x.leg.cost[first^1] + t.metric[g.to[first]]; t.metric[g.to[first]] >= t.metric[r] || s > t.metric[r]+8 {
					lost += c.p
				} else if s > t.metric[r] {
					vary += c.p
				}
			}
		}
	}
	return fmt.Sprintf(" lost %.1f vary %.1f", 100*lost/float64(len(ld)), 100*vary/float64(len(ld))) + fmt.Sprintf(" tolled %d sum %d over %d excess %.0f |", tolled, ts, over, excess)
}

// old returns the path of a leg that was drawn before the tolls.
func (x *layout) leg2(r, door int32) []int32 {
	g, t := x.g, x.leg.trees[door]
	if x.before == nil || t.next[r] < 0 {
		return g.path(nil, t, r)
	}
	first := x.before.trees[door].next[r]
	score := func(l int32) int32 { return x.leg.cost[l^1] + t.metric[g.to[l]] }
	if t.metric[g.to[first]] >= t.metric[r] || score(first) > t.metric[r]+8 || score(first) == t.metric[r] && first == t.next[r] || x.Settled == 3 {
		return g.path(nil, t, r) // in truth another door
	}
	if x.Settled == 2 || score(first) == t.metric[r] {
		return g.path([]int32{first}, t, g.to[first])
	}
	rng, p := rand.New(rand.NewPCG(uint64(r), uint64(door))), []int32{first}
	for at := g.to[first]; t.next[at] >= 0; at = g.to[p[len(p)-1]] {
		best, least := int32(-1), int32(1<<30)
		for _, l := range g.out[at] {
			if s := score(l) + rng.Int32N(9); t.metric[g.to[l]] < t.metric[at] && s < least {
				best, least = l, s
			}
		}
		p = append(p, best)
	}
	return p
}
