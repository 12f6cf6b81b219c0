// Package place divides a workload's routers among machines, so that each gets the same expected work
// and none must send much to the others. The result depends only on the arguments.
package place

import (
	"cmp"
	"fmt"
	"slices"

	"lanternwick.org/wick/lab/workload"
)

const (
	// How far a machine may exceed an even share. The fullest machine decides how long all wait for the
	// routers to start, so routers are held closer than traffic.
	routersLimit = 1.08
	trafficLimit = 1.2
	// groupFullness limits the groups that are packed whole, and packedFullness leaves room to refine.
	groupFullness  = 0.35
	packedFullness = 0.9
	// A router mostly pays for waking. From about batchingMbit on it handles more packets each time
	// it wakes, and further traffic costs it only batchedShare as much.
	batchingMbit = 50
	batchedShare = 0.25
)

// Placement is a division of the routers.
type Placement struct {
	Machine []int // by router
	// Crossing is the expected share of link traffic that goes between machines, and Busiest the most
	// work for traffic on one machine over the mean.
	Crossing, Busiest float64
	// SentMbit is the most that each machine is expected to send to the others.
	SentMbit []float64
	LinkMbit []float64 // the most that each link is expected to carry each way; nil on one machine
}

// work is measured in even shares of one machine.
type work struct{ routers, traffic float64 }

func (w work) plus(v work) work  { return work{w.routers + v.routers, w.traffic + v.traffic} }
func (w work) minus(v work) work { return work{w.routers - v.routers, w.traffic - v.traffic} }

// fullness is 1 at a machine's limit.
func (w work) fullness() float64 { return max(w.routers/routersLimit, w.traffic/trafficLimit) }

type graph struct {
	ends    [][]workload.End
	traffic []float64 // by link, in Mbit/s each way, in its busiest phase
	work    []work    // by router
}

// Routers places them on a number of machines.
func Routers(w *workload.Workload, machines int) Placement {
	if machines <= 1 {
		return Placement{Machine: make([]int, len(w.Routers)), Busiest: 1, SentMbit: []float64{0}}
	}
	phases := estimate(w)
	g := newGraph(w, phases, machines)
	l := g.newLayout(g.pack(g.cluster(w), machines))
	l.refine()
	p := Placement{Machine: l.machine, LinkMbit: g.traffic, SentMbit: make([]float64, machines)}
	for _, load := range l.load {
		p.Busiest = max(p.Busiest, load.traffic)
	}
	for _, traffic := range phases {
		sent := sentBy(g.ends, traffic, l.machine, machines)
		for m := range sent {
			p.SentMbit[m] = max(p.SentMbit[m], sent[m])
		}
		p.Crossing += sum(sent) / max(2*sum(traffic), leastMbit) / float64(len(phases))
	}
	return p
}

func (p Placement) String() string {
	return fmt.Sprintf("%.0f%% of traffic is expected to pass between the %d machines, and up to %.0f Mbit/s to leave one",
		100*p.Crossing, len(p.SentMbit), slices.Max(p.SentMbit))
}

// Fits fails if some machine is expected to send more than it can. A limit of 0 is none.
func (p Placement) Fits(limitMbit float64) error {
	over := slices.DeleteFunc(slices.Clone(p.SentMbit), func(sent float64) bool { return limitMbit <= 0 || sent <= limitMbit })
	if len(over) > 0 {
		return fmt.Errorf("the workload does not fit: %d of the machines would have to send more than %.0f Mbit/s", len(over), limitMbit)
	}
	return nil
}

func newGraph(w *workload.Workload, phases [][]float64, machines int) *graph {
	g := &graph{ends: w.Ends(), traffic: make([]float64, len(w.Links)), work: make([]work, len(w.Routers))}
	for _, traffic := range phases {
		for link := range traffic {
			g.traffic[link] = max(g.traffic[link], traffic[link])
		}
	}
	costs := make([]float64, len(g.ends))
	for r, ends := range g.ends {
		mbit := leastMbit
		for _, e := range ends {
			mbit += g.traffic[e.Link]
		}
		costs[r] = mbit * (batchedShare + (1-batchedShare)/(1+mbit/batchingMbit))
	}
	share := sum(costs) / float64(machines)
	for r, cost := range costs {
		g.work[r] = work{routers: float64(machines) / float64(len(g.ends)), traffic: cost / share}
	}
	return g
}

// sentBy is what each machine sends to the others.
func sentBy(ends [][]workload.End, traffic []float64, machine []int, machines int) []float64 {
	sent := make([]float64, machines)
	for r := range ends {
		for _, e := range ends[r] {
			if machine[e.Friend] != machine[r] {
				sent[machine[r]] += traffic[e.Link]
			}
		}
	}
	return sent
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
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
