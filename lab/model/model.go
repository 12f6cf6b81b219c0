package main

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/lab/friendmap"
	"lanternwick.org/wick/lab/workload"
)

// design is one set of hiding and routing choices.
type design struct {
	Legs       int
	Heralds    int
	Nearest    int     // the guard is the nearest of this many random doors
	Among      float64 // if set, those are drawn from this share of doors, the nearest
	DoorShare  float64 // of all routers
	DoorKbit   int     // the least uplink that opens a door
	Penalty    int     // a link costs Penalty/Mbit more, by its slower end
	PadMillis  int     // owners answer as if the first leg's round trip were at least this
	PadRadius  float64 // or at least the guard's radius: 8 ms a unit of cost to this share of doors
	WaitMillis int     // and then wait for a secret time below this
}

// mesh is a design laid out on a workload's graph.
type mesh struct {
	design
	w       *workload.Workload
	m       *friendmap.Map
	rng     *rand.Rand
	doors   []int
	trees   map[int]*friendmap.Tree // by door, or by holder with 0 legs
	guard   []int                   // by router
	heralds [][]int                 // by block
	pads    map[int]time.Duration   // by door
	// chance[i][r] is how likely router r is to choose doors[i] as its guard.
	chance [][]float32
}

func (d design) cost(minRTT time.Duration, uplinkKbit, friendUplinkKbit int) int {
	delay := float64(minRTT) / float64(8*time.Millisecond)
	penalty := float64(d.Penalty) * 1000 / float64(min(uplinkKbit, friendUplinkKbit))
	return min(max(int(math.Round(delay+penalty)), 1), 40)
}

func layOut(w *workload.Workload, d design, seed uint64) *mesh {
	x := &mesh{design: d, w: w, m: friendmap.New(w, d.cost), rng: rand.New(rand.NewPCG(seed, 0)), trees: map[int]*friendmap.Tree{}, pads: map[int]time.Duration{}}
	for _, r := range x.rng.Perm(x.m.Routers()) {
		if x.m.UplinkKbit[r] >= d.DoorKbit && float64(len(x.doors)) < d.DoorShare*float64(x.m.Routers()) {
			x.doors = append(x.doors, r)
		}
	}
	x.chooseGuards()
	for _, block := range w.Blocks {
		heralds := block.Holders
		if d.Legs > 0 {
			heralds = make([]int, d.Heralds)
			for i := range heralds {
				heralds[i] = x.doors[x.rng.IntN(len(x.doors))]
			}
		}
		x.heralds = append(x.heralds, heralds)
	}
	return x
}

func (x *mesh) tree(root int) *friendmap.Tree {
	if x.trees[root] == nil {
		x.trees[root] = x.m.Tree(root)
	}
	return x.trees[root]
}

func (x *mesh) chooseGuards() {
	count := len(x.doors)
	pool := count
	if x.Among > 0 {
		pool = max(1, int(x.Among*float64(count)))
	}
	trees, byRank, order := make([]*friendmap.Tree, count), make([]float32, count), make([]int, count)
	for i, door := range x.doors {
		trees[i], order[i] = x.tree(door), i
		allFarther := func(rank int) float64 { return math.Pow(max(0, 1-float64(rank)/float64(pool)), float64(x.Nearest)) }
		byRank[i] = float32(allFarther(i) - allFarther(i+1))
		x.chance = append(x.chance, make([]float32, x.m.Routers()))
	}
	metrics := make([]int32, count)
	for r := range x.m.Routers() {
		for i, t := range trees {
			metrics[i] = t.Metric[r]
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(metrics[a], metrics[b]), a-b) })
		for rank, i := range order {
			x.chance[i][r] = byRank[rank]
		}
		best := count
		for range x.Nearest {
			best = min(best, x.rng.IntN(pool))
		}
		x.guard = append(x.guard, x.doors[order[best]])
	}
}

// pad returns the round trip that owners behind a door make their legs seem to have.
func (x *mesh) pad(door int) time.Duration {
	if _, known := x.pads[door]; !known {
		var metrics []int32
		for _, other := range x.doors {
			metrics = append(metrics, x.tree(door).Metric[other])
		}
		slices.Sort(metrics)
		radius := int(metrics[int(x.PadRadius*float64(len(metrics)-1))])
		x.pads[door] = time.Duration(max(x.PadMillis, 8*radius)) * time.Millisecond
	}
	return x.pads[door]
}
