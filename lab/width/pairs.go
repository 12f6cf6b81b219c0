package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
)

// pairs: doors survey each other, and a survey counts only if it comes from the way to its source.
func (g *graph) pairs(base []int32, m metric) []int32 {
	n, D := len(g.out), len(g.doors)
	toll := make([]int32, n)
	cost := slices.Clone(base)
	price := func() {
		for l := range cost {
			cost[l] = min(40, base[l]+toll[g.to[l]])
		}
	}
	each := 0.23 * float64(n) / float64(D)
	rand := rand.New(rand.NewPCG(1, 2))
	for round := range m.Rounds {
		price()
		rs := &routes{cost: cost}
		for _, d := range g.doors {
			rs.trees = append(rs.trees, g.tree(d, cost))
		}
		byLine, stamp, now := make([]float64, len(cost)), make([]int, n), 0
		x := &layout{g: g}
		// A hostile router spends each link's bound on the pairs that go on furthest.
		least := map[int32]int{}
		worth := func(ta, tb *tree, l int32) (k int) {
			for first := true; l >= 0 && ta.metric[g.from(l)]+cost[l] <= ta.metric[g.to[l]]+m.Slack && tb.next[g.to[l]] != l^1; l = tb.next[g.to[l]] {
				if !first && g.uplink[g.to[l]] < 50 {
					k++
				}
				first = false
			}
			return min(k, 19)
		}
		for r := range n {
			for _, l := range g.out[r] {
				if !g.observer[r] || m.Flood <= 0 {
					continue
				}
				var hist [20]float64
				for a := range D {
					if rs.trees[a].metric[r]+cost[l] > rs.trees[a].metric[g.to[l]]+m.Slack {
						continue
					}
					for b := a % 3; b < D; b += 3 {
						hist[worth(rs.trees[a], rs.trees[b], l)] += 3 * m.FarW * each / float64(D)
					}
				}
				k, sum := 19, 0.0
				for ; k > 1 && sum+hist[k]/2 < m.Flood*m.Bound*min(m.Widest, g.uplink[g.to[l]]); k-- {
					sum += hist[k]
				}
				least[l] = k + 1
			}
		}
		for _, a := range rand.Perm(D) {
			if m.Local > 0 {
				break
			}
			ta := rs.trees[a]
			back := func(l int32) bool { // l is how a survey from a may come
				return ta.metric[g.from(l)]+cost[l] <= ta.metric[g.to[l]]+m.Slack
			}
			var starts []int32
			for r := range n {
				if g.observer[r] && m.Flood > 0 {
					for _, l := range g.out[r] {
						if back(l) {
							starts = append(starts, l)
						}
					}
				}
			}
			weight := make([]float64, D)
			for _, b := range x.nearest(rs, g.doors[a])[:32] {
				weight[b] = m.NearW * each / 32
			}
			for b := range D {
				if D > 300 && weight[b] == 0 && (a*7919+b*104729)%4 != 0 {
					continue
				}
				w, tb := weight[b]+m.FarW*each/float64(D), rs.trees[b]
				if D > 300 && weight[b] == 0 {
					w *= 4
				}
				now++
				walk := func(l int32) {
					for ; l >= 0 && stamp[g.to[l]] != now && back(l) && tb.next[g.to[l]] != l^1; l = tb.next[g.to[l]] {
						at := g.to[l]
						stamp[at] = now
						if m.Bound > 0 && m.Stop && !g.observer[at] && byLine[l] >= m.Bound*min(m.Widest, g.uplink[at]) {
							return
						}
						byLine[l] += w
					}
				}
				walk(tb.next[g.doors[a]])
				for _, l := range starts {
					if worth(ta, tb, l) >= least[l] {
						walk(l)
					}
				}
			}
		}
		count := make([]float64, n)
		for l, c := range byLine {
			if m.Bound > 0 {
				c = min(c, m.Bound*g.uplink[g.to[l]])
			}
			count[g.to[l]] += c
		}
		if m.Local > 0 {
			for r := range int32(n) {
				if g.uplink[r] < 500 {
					count[r] = m.FarW * g.local(rs, r, toll[r]*m.Slack, m.Local, m.Tau, 0)
				}
			}
		}
		feats := func(rs *routes, r int32) (s string) {
			for _, p := range []float64{0.001, 0.5, 1, 2} {
				for _, tau := range []float64{4, 6, 8, 12} {
					s += fmt.Sprint(g.local(rs, r, 0, p, tau, 0), " ")
				}
			}
			return s
		}
		if m.Dump && round == 0 {
			for r := range int32(n) {
				fmt.Println("D", g.uplink[r], len(g.out[r]), count[r], g.closeness(rs, r), feats(rs, r))
			}
		}
		changes, tolled, sum, over := 0, 0, int32(0), 0
		for r := range n {
			res := m.Res + m.ResDeg*float64(len(g.out[r])) + m.ResSq*math.Sqrt(g.uplink[r])
			was, mean := toll[r], (count[r]+res)/g.uplink[r]
			switch {
			case rand.IntN(3) == 0:
			case g.observer[r] && m.Flood != 0, g.uplink[r] >= m.Free:
			case m.Worst > 0 && g.uplink[r] < 50 && g.befriended(int32(r)) && (m.Worst == 1 || slices.ContainsFunc(g.out[r], func(l int32) bool { return !g.observer[g.to[l]] && g.befriended(g.to[l]) })):
				toll[r] = min(m.Cap, toll[r]+1)
			case mean > m.High:
				toll[r] = min(m.Cap, toll[r]+1)
			case m.Local == 0 && mean < m.Low, m.Local > 0 && toll[r] > 0 && (res+m.FarW*g.local(rs, int32(r), toll[r]*m.Slack+1-m.Slack, m.Local, m.Tau, 1))/g.uplink[r] < m.Low:
				toll[r] = max(0, toll[r]-1)
			}
			if toll[r] != was {
				changes++
			}
			if toll[r] > 0 {
				tolled++
			}
			if mean > 0.8 {
				over++
			}
			sum += toll[r]
		}
		if *verbose {
			log.Printf("flood %v local %v near %v: %d changes, %d tolled, sum %d, %d over 0.8", m.Flood, m.Local, m.NearW, changes, tolled, sum, over)
		}
	}
	if f := os.Getenv("TOLLS_OUT"); f != "" {
		os.WriteFile(f, []byte(fmt.Sprint(toll)), 0o644)
	}
	price()
	return cost
}

func (g *graph) closeness(rs *routes, r int32) (s float64) {
	for _, t := range rs.trees {
		s += float64(t.metric[r])
	}
	return s / float64(len(rs.trees))
}

func (g *graph) local(rs *routes, r, toll int32, power, tau float64, less int32) float64 {
	z := 0.0
	// w[i][j]: doors that lie behind friend i, and that friend j reaches through r.
	var w [16][16]float64
	for _, t := range rs.trees {
		i := slices.Index(g.out[r], t.next[r])
		if i < 0 {
			continue
		}
		e := math.Exp(-float64(t.metric[r]-toll) / tau)
		z += e
		for j, l := range g.out[r] {
			if t.metric[g.to[l]] >= t.metric[r]+rs.cost[l]-less {
				w[i][j] += e
			}
		}
	}
	sum := 0.0
	for i := range g.out[r] {
		for j := range g.out[r] {
			sum += w[i][j] * w[j][i] / math.Pow(z, power)
		}
	}
	return sum
}

// befriended reports whether a router has an observer as a friend.
func (g *graph) befriended(r int32) bool {
	return slices.ContainsFunc(g.out[r], func(l int32) bool { return g.observer[g.to[l]] })
}
