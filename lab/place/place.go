// Package place divides a workload's routers among machines, so that each gets the same expected work
// and little traffic passes between them. The result depends only on the arguments.
package place

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

const (
	// How far a machine may exceed an even share. The fullest machine decides how long all wait for the
	// first tables to be verified, so routers are held closer than traffic.
	routersLimit = 1.03
	trafficLimit = 1.35
	// groupFullness limits the groups that are packed whole, and packedFullness leaves room to refine.
	groupFullness  = 0.35
	packedFullness = 0.9
	sampledTrees   = 256
	refinements    = 12
	// A fetch travels about three paths, and the one at its holder is the same each time.
	pathsPerFetch = 3
)

// Placement is a division of the routers.
type Placement struct {
	Machine []int // by router
	// Crossing is the expected share of link traffic that goes between machines, and Busiest the most
	// traffic on one machine over the mean.
	Crossing, Busiest float64
}

// work is measured in even shares of one machine.
type work struct{ routers, traffic float64 }

func (w work) plus(v work) work  { return work{w.routers + v.routers, w.traffic + v.traffic} }
func (w work) minus(v work) work { return work{w.routers - v.routers, w.traffic - v.traffic} }

// fullness is 1 at a machine's limit.
func (w work) fullness() float64 { return max(w.routers/routersLimit, w.traffic/trafficLimit) }

type graph struct {
	ends    [][]workload.End
	traffic []float64 // by link
	work    []work    // by router
}

// Routers places them on a number of machines.
func Routers(w *workload.Workload, machines int) Placement {
	if machines <= 1 {
		return Placement{Machine: make([]int, len(w.Routers)), Busiest: 1}
	}
	g := &graph{ends: w.Ends(), traffic: make([]float64, len(w.Links))}
	g.estimate(w, float64(machines))
	machine, load := g.pack(g.cluster(w), machines)
	for range refinements {
		g.refine(machine, load)
	}
	p := Placement{Machine: machine}
	for _, l := range load {
		p.Busiest = max(p.Busiest, l.traffic)
	}
	for i, l := range w.Links {
		if machine[l.A] != machine[l.B] {
			p.Crossing += g.traffic[i]
		}
	}
	return p
}

// estimate sends traffic along shortest paths: most between random routers, the rest from holders.
func (g *graph) estimate(w *workload.Workload, machines float64) {
	n := len(w.Routers)
	served, total := make([]float64, n), 1.0
	for _, f := range w.Fetches() {
		for _, holder := range w.Blocks[f.Block].Holders {
			bytes := float64(f.Bytes) / float64(len(w.Blocks[f.Block].Holders))
			served[holder] += bytes
			total += bytes
		}
	}
	trees := min(sampledTrees, n)
	for i := range trees {
		g.spread(i*n/trees, (pathsPerFetch-1)/float64(trees))
	}
	for _, holder := range sortedBy(n, func(r int) float64 { return -served[r] })[:trees] {
		g.spread(holder, served[holder]/total)
	}
	normalize(g.traffic)
	g.work = make([]work, n)
	for r, ends := range g.ends {
		g.work[r].routers = machines / float64(n)
		for _, e := range ends {
			g.work[r].traffic += machines * g.traffic[e.Link] / 2
		}
	}
}

func normalize(values []float64) {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	for i := range values {
		values[i] /= sum
	}
}

// sortedBy lists the numbers below n in ascending order of key.
func sortedBy(n int, key func(int) float64) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(key(a), key(b)) })
	return order
}

type visit struct{ cost, router, parent, link int }

type visits []visit

func (v visits) Len() int           { return len(v) }
func (v visits) Less(i, j int) bool { return v[i].cost < v[j].cost }
func (v visits) Swap(i, j int)      { v[i], v[j] = v[j], v[i] }
func (v *visits) Push(x any)        { *v = append(*v, x.(visit)) }
func (v *visits) Pop() any {
	last := (*v)[len(*v)-1]
	*v = (*v)[:len(*v)-1]
	return last
}

// spread sends an amount from the source, divided evenly among all routers.
func (g *graph) spread(source int, amount float64) {
	best := slices.Repeat([]int{math.MaxInt}, len(g.ends))
	best[source] = 0
	var order []visit
	for queue := (&visits{{router: source}}); queue.Len() > 0; {
		v := heap.Pop(queue).(visit)
		if v.cost > best[v.router] {
			continue
		}
		order = append(order, v)
		for _, e := range g.ends[v.router] {
			// Routers, too, count a slow link as a longer one.
			if cost := v.cost + e.Out.DelayUS + 160_000_000/min(e.Out.RateKbit, e.In.RateKbit) + 1; cost < best[e.Friend] {
				best[e.Friend] = cost
				heap.Push(queue, visit{cost, e.Friend, v.router, e.Link})
			}
		}
	}
	beyond := make([]float64, len(g.ends))
	for _, v := range slices.Backward(order[1:]) {
		beyond[v.router] += amount / float64(len(g.ends))
		beyond[v.parent] += beyond[v.router]
		g.traffic[v.link] += beyond[v.router]
	}
}

// cluster joins routers across their busiest links, into groups of limited work, heaviest first.
func (g *graph) cluster(w *workload.Workload) (heaviestFirst [][]int) {
	groups, group, weight := make([][]int, len(g.ends)), make([]int, len(g.ends)), slices.Clone(g.work)
	for r := range groups {
		groups[r], group[r] = []int{r}, r
	}
	for _, link := range sortedBy(len(w.Links), func(i int) float64 { return -g.traffic[i] }) {
		a, b := group[w.Links[link].A], group[w.Links[link].B]
		if a == b || weight[a].plus(weight[b]).fullness() > groupFullness {
			continue
		}
		for _, r := range groups[b] {
			group[r] = a
		}
		groups[a], groups[b], weight[a] = append(groups[a], groups[b]...), nil, weight[a].plus(weight[b])
	}
	for _, i := range sortedBy(len(groups), func(i int) float64 { return -weight[i].fullness() }) {
		if groups[i] != nil {
			heaviestFirst = append(heaviestFirst, groups[i])
		}
	}
	return heaviestFirst
}

// pack puts each group where it has most traffic, if there is room, and otherwise where it fits best.
func (g *graph) pack(groups [][]int, machines int) (machine []int, load []work) {
	machine, load = slices.Repeat([]int{-1}, len(g.ends)), make([]work, machines)
	for _, group := range groups {
		weight, pull := g.ties(machine, machines, group...)
		after := func(m int) float64 { return load[m].plus(weight).fullness() }
		chosen := 0
		for m := range load {
			if after(m) < after(chosen) {
				chosen = m
			}
		}
		for m := range load {
			if pull[m] > pull[chosen] && after(m) <= packedFullness {
				chosen = m
			}
		}
		load[chosen] = load[chosen].plus(weight)
		for _, r := range group {
			machine[r] = chosen
		}
	}
	return machine, load
}

// ties is the routers' work, and their traffic with each machine.
func (g *graph) ties(machine []int, machines int, routers ...int) (weight work, pull []float64) {
	pull = make([]float64, machines)
	for _, r := range routers {
		weight = weight.plus(g.work[r])
		for _, e := range g.ends[r] {
			if m := machine[e.Friend]; m >= 0 {
				pull[m] += g.traffic[e.Link]
			}
		}
	}
	return weight, pull
}

// refine moves single routers to friends' machines, where that keeps more traffic local or relieves an
// overfull machine.
func (g *graph) refine(machine []int, load []work) {
	for r, ends := range g.ends {
		weight, pull := g.ties(machine, len(load), r)
		from, to := machine[r], machine[r]
		if load[from].fullness() > 1 {
			pull[from] = -1
		}
		for _, e := range ends {
			if m := machine[e.Friend]; pull[m] > pull[to] && load[m].plus(weight).fullness() <= 1 {
				to = m
			}
		}
		machine[r] = to
		load[from] = load[from].minus(weight)
		load[to] = load[to].plus(weight)
	}
}
