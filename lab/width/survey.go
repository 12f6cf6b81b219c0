package main

import (
	"log"
	"math/rand/v2"
	"slices"
)

// survey runs the routers' estimator round by round.
func (g *graph) survey(base []int32, m metric) []int32 {
	n := len(g.out)
	rng := rand.New(rand.NewPCG(5, 6))
	toll, mean := make([]int32, n), make([]float64, n)
	cost := slices.Clone(base)
	price := func() {
		for l := range cost {
			cost[l] = min(40, base[l]+toll[g.to[l]])
		}
	}
	if m.Worst > 0 {
		for r := range n {
			if g.uplink[r] < m.Worst && !g.observer[r] {
				toll[r] = m.Cap
			}
		}
		price()
		return cost
	}
	unit := 0.46 / float64(m.K)
	for round := range m.Rounds {
		price()
		rs := &routes{cost: cost}
		for _, d := range g.doors {
			rs.trees = append(rs.trees, g.tree(d, cost))
		}
		x := &layout{g: g}
		count, byLine := make([]float64, n), make([]float64, len(cost))
		var walk func(r, door int32, first int32)
		walk = func(r, door int32, first int32) {
			t := rs.trees[door]
			l := t.next[r]
			if first >= 0 {
				l = first
			}
			for ; l >= 0; l = t.next[g.to[l]] {
				at := g.to[l]
				if m.Bound > 0 && !g.observer[at] && byLine[l] >= m.Bound*min(g.uplink[at], m.Widest) {
					return
				}
				byLine[l] += unit
				count[at] += unit
			}
			if rng.IntN(3) == 0 {
				walk(g.doors[door], int32(rng.IntN(len(g.doors))), -1)
			}
		}
		type job struct{ r, door, first int32 }
		var jobs []job
		for r := range int32(n) {
			near := x.nearest(rs, r)
			near = near[:min(len(near), 32)]
			for range m.K {
				jobs = append(jobs, job{r, near[rng.IntN(len(near))], -1})
			}
			if g.observer[r] && m.Flood > 0 {
				for _, l := range g.out[r] {
					for range int(min(m.Flood, 2*m.Bound*min(g.uplink[g.to[l]], m.Widest)) / unit) {
						d := int32(rng.IntN(len(g.doors)))
						if m.FloodNear {
							d = near[rng.IntN(len(near))]
						}
						if rs.trees[d].next[g.to[l]] != l^1 {
							jobs = append(jobs, job{r, d, l})
						}
					}
				}
			}
		}
		rng.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
		for _, j := range jobs {
			walk(j.r, j.door, j.first)
		}
		changes, tolled, sum, over := 0, 0, int32(0), 0
		for r := range n {
			mean[r] = count[r] / g.uplink[r]
			was := toll[r]
			switch {
			case g.observer[r] && m.Flood != 0, g.uplink[r] >= m.Free:
			case mean[r] > m.High:
				toll[r] = min(m.Cap, toll[r]+1)
			case mean[r] < m.Low:
				toll[r] = max(0, toll[r]-1)
			}
			if toll[r] != was {
				changes++
			}
			if toll[r] > 0 {
				tolled++
			}
			if mean[r] > 0.8 {
				over++
			}
			sum += toll[r]
		}
		if *verbose || round == m.Rounds-1 {
			log.Printf("%+v round %d: %d changes, %d tolled, sum %d, %d over 0.8, most %.2f", m, round, changes, tolled, sum, over, slices.Max(mean))
		}
	}
	price()
	return cost
}
