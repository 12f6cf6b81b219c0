package place

import (
	"container/heap"
	"math"
	"slices"
	"sync"

	"lanternwick.org/wick/lab/workload"
)

const (
	// Cuts move traffic, so it is estimated at this many moments, spread evenly over the workload.
	moments = 4
	// A document travels a leg from its holder, a path across the mesh, and a leg to its reader. Each is
	// estimated from so many sources. A leg ends among the nearest legShare of all routers, up to legReach.
	pathSources = 256
	legSources  = 1024
	legShare    = 0.035
	legReach    = 430
	// overhead is a link's bytes for each byte of documents: headers, acknowledgements and copies.
	overhead = 1.2
	// leastMbit is about what an idle link carries.
	leastMbit = 0.003
)

// estimate gives, for each moment, the Mbit/s on each link, as the mean of its two ways.
func estimate(w *workload.Workload) [][]float64 {
	served, everyone := make([]float64, len(w.Routers)), slices.Repeat([]float64{1}, len(w.Routers))
	for _, f := range w.Fetches() {
		for _, holder := range w.Blocks[f.Block].Holders {
			served[holder] += float64(f.Bytes) / float64(len(w.Blocks[f.Block].Holders))
		}
	}
	var estimating sync.WaitGroup
	phases, ends, offered := make([][]float64, moments), w.Ends(), peakMbit(w)*overhead/2
	for i := range phases {
		estimating.Go(func() {
			f := &flooding{ends: ends, state: stateAt(w, w.Duration*workload.Millis(i)/moments), traffic: make([]float64, len(w.Links))}
			near := min(max(int(legShare*float64(len(ends))), 2), legReach)
			f.spreadFrom(served, legSources, near, offered)
			f.spreadFrom(served, pathSources, len(ends), offered)
			f.spreadFrom(everyone, legSources, near, offered)
			for link, l := range w.Links {
				f.traffic[link] = min(f.traffic[link]+leastMbit, float64(l.AToB.RateKbit+l.BToA.RateKbit)/2000)
			}
			phases[i] = f.traffic
		})
	}
	estimating.Wait()
	return phases
}

// peakMbit is the most that the loads ask for together.
func peakMbit(w *workload.Workload) (peak float64) {
	for _, starting := range w.Loads {
		mbit := 0.0
		for _, l := range w.Loads {
			if l.Start <= starting.Start && starting.Start < l.End {
				mbit += float64(l.PerS) * workload.MeanBytes(l.Sizes) * 8 / 1e6
			}
		}
		peak = max(peak, mbit)
	}
	return peak
}

func stateAt(w *workload.Workload, at workload.Millis) *workload.State {
	state := workload.NewState(w)
	for _, e := range w.Steps() {
		if e.At <= at {
			state.Apply(e)
		}
	}
	return state
}

// flooding adds up traffic along the shortest paths of one moment.
type flooding struct {
	ends    [][]workload.End
	state   *workload.State
	traffic []float64 // by link
}

// spreadFrom divides an amount among a sample of sources, drawn evenly by weight.
func (f *flooding) spreadFrom(weights []float64, sources, reach int, amount float64) {
	step := sum(weights) / float64(sources)
	if step == 0 {
		return
	}
	passed := 0.5
	for source, weight := range weights {
		before := math.Floor(passed)
		passed += weight / step
		if draws := math.Floor(passed) - before; draws > 0 {
			f.spread(source, reach, amount*draws/float64(sources))
		}
	}
}

// spread sends an amount from the source, divided evenly among so many of the nearest routers.
func (f *flooding) spread(source, reach int, amount float64) {
	best := slices.Repeat([]int{math.MaxInt}, len(f.ends))
	best[source] = 0
	order := make([]visit, 0, reach)
	for queue := (&visits{{router: source}}); queue.Len() > 0 && len(order) < reach; {
		v := heap.Pop(queue).(visit)
		if v.cost > best[v.router] {
			continue
		}
		order = append(order, v)
		for _, e := range f.ends[v.router] {
			// Routers, too, count a slow link as a longer one.
			cost := v.cost + e.Out.DelayUS + 160_000_000/min(e.Out.RateKbit, e.In.RateKbit) + 1
			if cost < best[e.Friend] && f.state.Up(e.Friend) && f.state.Passes(e.Link, v.router) {
				best[e.Friend] = cost
				heap.Push(queue, visit{cost, e.Friend, v.router, e.Link})
			}
		}
	}
	beyond := make([]float64, len(f.ends))
	for _, v := range slices.Backward(order[1:]) {
		beyond[v.router] += amount / float64(reach)
		beyond[v.parent] += beyond[v.router]
		f.traffic[v.link] += beyond[v.router]
	}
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
