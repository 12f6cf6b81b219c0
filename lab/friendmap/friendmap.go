// Package friendmap is the map that observers are assumed to hold: who is whose
// friend, and each link's delay, rate and routing cost.
package friendmap

import (
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/toll"
	"lanternwick.org/wick/lab/workload"
)

// CostFunc prices a link from its minimum round trip and both ends' uplinks.
type CostFunc func(minRTT time.Duration, uplinkKbit, friendUplinkKbit int) int

// Link is one direction of a tunnel.
type Link struct {
	To     int
	Cost   int // towards To
	Back   int // the cost from To, which differs by the routers' tolls
	MinRTT time.Duration
	RTT    time.Duration // with average jitter and empty queues
	Kbit   int           // towards To
}

// Map lists each router's links.
type Map struct {
	Links      [][]Link
	UplinkKbit []int
	tolls      []int
	maxCost    int
}

// New draws the map of a workload.
func New(w *workload.Workload, cost CostFunc) *Map {
	m := &Map{Links: make([][]Link, len(w.Routers)), UplinkKbit: make([]int, len(w.Routers))}
	configured := make([]int, len(w.Routers))
	for r, ends := range w.Ends() {
		m.UplinkKbit[r], configured[r] = workload.UplinkKbit(ends), w.KnownKbit(ends)
	}
	for _, l := range w.Links {
		minRTT := time.Duration(l.AToB.DelayUS+l.BToA.DelayUS) * time.Microsecond
		rtt := minRTT + time.Duration(l.AToB.JitterUS+l.BToA.JitterUS)*time.Microsecond/2
		c := cost(minRTT, configured[l.A], configured[l.B])
		m.maxCost = max(m.maxCost, c)
		m.Links[l.A] = append(m.Links[l.A], Link{l.B, c, c, minRTT, rtt, l.AToB.RateKbit})
		m.Links[l.B] = append(m.Links[l.B], Link{l.A, c, c, minRTT, rtt, l.BToA.RateKbit})
	}
	return m
}

// Levy adds each router's toll to the costs of its links, once. Observers are assumed to know all tolls.
func (m *Map) Levy(tolls []int) {
	m.tolls = tolls
	for r := range tolls {
		for i := range m.Links[r] {
			l := &m.Links[r][i]
			l.Cost, l.Back = min(l.Cost+tolls[r], route.MaxCost), min(l.Back+tolls[l.To], route.MaxCost)
			m.maxCost = max(m.maxCost, l.Cost)
		}
	}
}

// Undercut has some routers add only 1 to the metrics that they pass on, whatever their links and tolls. Call it after Levy.
func (m *Map) Undercut(routers []int) {
	for _, r := range routers {
		for i, l := range m.Links[r] {
			m.Links[r][i].Cost, m.Links[l.To][m.Slot(l.To, r)].Back = 1, 1
		}
	}
}

// AmidTolls reports whether a router has a friend whose toll it should notice.
func (m *Map) AmidTolls(router int) bool {
	return m.tolls != nil && slices.ContainsFunc(m.Links[router], func(l Link) bool { return m.tolls[l.To] >= toll.Noticeable })
}

// Routers returns how many routers the map has.
func (m *Map) Routers() int { return len(m.Links) }

// Slot returns the position of friend among router's links, or -1.
func (m *Map) Slot(router, friend int) int {
	return slices.IndexFunc(m.Links[router], func(l Link) bool { return l.To == friend })
}

// Link returns the link from router to one of its friends.
func (m *Map) Link(router, friend int) Link { return m.Links[router][m.Slot(router, friend)] }

// Narrowest returns the least rate in kbit/s on a router's way to the root of a tree, given the tree's Next.
func (m *Map) Narrowest(router int, next []int32) int {
	kbit := m.UplinkKbit[router]
	for at := router; next[at] >= 0; at = int(next[at]) {
		kbit = min(kbit, m.Link(at, int(next[at])).Kbit)
	}
	return kbit
}

// Unreachable is the metric of a router with no path to any root.
const Unreachable = math.MaxInt32

// Tree holds every router's cheapest path to the nearest of some roots.
type Tree struct {
	Metric []int32
	Next   []int32         // the next router on the path; -1 at a root
	RTT    []time.Duration // of the whole path
	Order  []int32         // reachable routers by rising metric
}

// Tree computes the routes to roots, which act as one anycast destination.
func (m *Map) Tree(roots ...int) *Tree {
	n := m.Routers()
	t := &Tree{Metric: make([]int32, n), Next: make([]int32, n), RTT: make([]time.Duration, n), Order: make([]int32, 0, n)}
	for r := range n {
		t.Metric[r], t.Next[r] = Unreachable, -1
	}
	// Costs are small integers, so a ring of buckets replaces the heap.
	buckets := make([][]int32, m.maxCost+1)
	for _, root := range roots {
		if t.Metric[root] != 0 {
			t.Metric[root] = 0
			buckets[0] = append(buckets[0], int32(root))
		}
	}
	for metric, waiting := int32(0), len(buckets[0]); waiting > 0; metric++ {
		bucket := &buckets[int(metric)%len(buckets)]
		for _, r := range *bucket {
			waiting--
			if t.Metric[r] != metric {
				continue
			}
			t.Order = append(t.Order, r)
			for _, l := range m.Links[r] {
				if through := metric + int32(l.Back); through < t.Metric[l.To] {
					t.Metric[l.To], t.Next[l.To], t.RTT[l.To] = through, r, t.RTT[r]+l.RTT
					slot := int(through) % len(buckets)
					buckets[slot] = append(buckets[slot], int32(l.To))
					waiting++
				}
			}
		}
		*bucket = (*bucket)[:0]
	}
	return t
}
