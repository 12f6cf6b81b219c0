package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Shape is a family of graphs.
type Shape string

// The shapes that Generate makes.
const (
	Lanternwick Shape = "lanternwick" // friends are mostly near, and one link in five goes far
	Thin        Shape = "thin"        // a long strip with no far links
	Lossy       Shape = "lossy"       // Lanternwick's graph, with 0.5 to 5% loss and more jitter on every link
)

// Recipe describes a workload to generate. Its zero values mean none, so start from NewRecipe.
type Recipe struct {
	Demand        Demand
	Shape         Shape
	Mesh          *Workload // if set, its links take the place of a Shape's, and give the number of Routers
	Routers       int
	Seed          uint64
	ObserverShare float64
	BlocksEach    float64 // per router
	Apart         int     // so many of the busiest blocks each have a router that holds no busier one
	Fetching      Millis  // how long the load and the churn last
	Deadline      Millis  // of each fetch; the run lasts that much longer
	FetchesPerS   float64 // per router
	FaultsPerS    float64 // per router
	LoneFailures  int     // 35 s apart, before the churn begins
	Split         bool    // flapping routers, a split and rival claims, in place of the churn
}

// NewRecipe has the proportions of Lanternwick, at any size.
func NewRecipe(routers int, seed uint64) Recipe {
	return Recipe{
		Demand: Usual, Shape: Lanternwick, Routers: routers, Seed: seed, ObserverShare: 0.05, BlocksEach: 25_000.0 / 9000,
		Fetching: 190_000, Deadline: 60_000, FetchesPerS: 878.0 / 9000, FaultsPerS: 1.5 / 9000,
	}
}

const (
	minRouters   = 6
	maxGenerated = 1_000_000
	loneGap      = 35_000
	zipf         = 0.8
)

var documentSizes = []Size{{50 << 10, 85}, {1 << 20, 13}, {5 << 20, 2}}

type generator struct {
	Recipe
	*rand.Rand
	w       *Workload
	members [][]int // their routers
}

// Generate makes a workload that depends only on the recipe.
func Generate(r Recipe) (*Workload, error) {
	name := string(r.Shape)
	if r.Mesh != nil {
		name, r.Routers = r.Mesh.Name, len(r.Mesh.Routers)
	}
	switch {
	case !slices.Contains([]Demand{Usual, Even, Busy, Lottery}, r.Demand):
		return nil, fmt.Errorf("unknown demand %q: choose %s, %s, %s or %s", r.Demand, Usual, Even, Busy, Lottery)
	case r.Demand != Usual && (r.Split || r.LoneFailures > 0):
		return nil, fmt.Errorf("a split and lone failures go only with the %s demand", Usual)
	case !slices.Contains([]Shape{Lanternwick, Thin, Lossy}, r.Shape):
		return nil, fmt.Errorf("unknown shape %q: choose %s, %s or %s", r.Shape, Lanternwick, Thin, Lossy)
	case !within(r.Routers, minRouters, maxGenerated):
		return nil, fmt.Errorf("a generated mesh has %d to %d routers", minRouters, maxGenerated)
	case !(r.ObserverShare >= 0 && r.ObserverShare <= 1):
		return nil, errors.New("the share of observers must be from 0 to 1")
	case !(r.BlocksEach > 0 && r.BlocksEach*float64(r.Routers) <= maxBlocks):
		return nil, fmt.Errorf("there must be 1 to %d blocks", maxBlocks)
	case !within(r.Fetching, 1, maxMillis) || !within(r.Deadline, 1, maxMillis) || !within(r.LoneFailures, 0, 1000):
		return nil, errors.New("the times must be positive and under a week, with at most 1,000 lone failures")
	case r.Split && (r.LoneFailures > 0 || r.Fetching < 30_000):
		return nil, errors.New("a split needs a duration of 30 s or more, and no lone failures")
	case !(r.FetchesPerS >= 0 && r.FetchesPerS <= 100 && r.FaultsPerS >= 0 && r.FaultsPerS <= 1):
		return nil, errors.New("each router may have 0 to 100 fetches and 0 to 1 faults a second")
	}
	g := &generator{Recipe: r, Rand: rand.New(rand.NewPCG(r.Seed, uint64(r.Routers)))}
	g.w = &Workload{Format: Version, Name: fmt.Sprintf("%s-%d-seed-%d", name, r.Routers, r.Seed)}
	if r.Mesh != nil {
		g.w.Links = slices.Clone(r.Mesh.Links)
	} else {
		g.makeLinks()
	}
	g.makeMembers()
	if r.Demand == Usual {
		g.makeBlocks()
	} else {
		g.w.Name = fmt.Sprintf("%s-%s", r.Demand, g.w.Name)
		if err := g.makeDemand(); err != nil {
			return nil, err
		}
	}
	g.makeTimeline()
	return g.w, g.w.Validate()
}

// pick draws one of the values, whose weights are in the same order.
func (g *generator) pick(values []int, weights ...int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	i, drawn := 0, g.IntN(total)
	for ; drawn >= weights[i]; i++ {
		drawn -= weights[i]
	}
	return values[i]
}

// logUniform draws from 1 to n-1, each doubling of the distance being equally likely.
func (g *generator) logUniform(n int) int { return int(math.Pow(float64(n), g.Float64())) }

// makeLinks lays the routers out along a line, so that numbers that are close are close in the world.
func (g *generator) makeLinks() {
	n := g.Routers
	access, rate, want := make([]int, n), make([]int, n), make([]int, n)
	for r := range n {
		access[r] = 500 + g.IntN(7000) + g.IntN(7000)
		rate[r] = g.pick([]int{4000, 10_000, 25_000, 100_000, 1_000_000}, 9, 38, 34, 13, 6)
		want[r] = g.pick([]int{3, 4, 5, 6, 7, 8}, 52, 22, 12, 6, 4, 4)
	}
	friends := make([][]int, n)
	join := func(a, b, limit int) {
		if b < 0 || b >= n || a == b || len(friends[b]) >= limit || slices.Contains(friends[a], b) {
			return
		}
		a, b = min(a, b), max(a, b)
		friends[a], friends[b] = append(friends[a], b), append(friends[b], a)
		delay := access[a] + access[b]
		if b-a > 30 {
			delay += int((4000 + 160_000*math.Pow(g.Float64(), 3)) * math.Pow(float64(b-a)/float64(n), 0.25))
		}
		g.w.Links = append(g.w.Links, Link{A: a, B: b, AToB: g.direction(delay, rate[a]), BToA: g.direction(delay, rate[b])})
	}
	for r := 1; r < n; r++ {
		join(r, max(0, r-1-g.IntN(3)), MaxLinks)
	}
	for _, r := range g.Perm(n) {
		for try := 0; len(friends[r]) < MinLinks || len(friends[r]) < want[r] && try < 20; try++ {
			reach := 1 + g.IntN(4+try/10)
			if g.Shape != Thin {
				reach = 1 + g.IntN(20+try/10)
			}
			if g.Shape != Thin && g.IntN(100) < 32 {
				reach = 20 * g.logUniform(max(n/20, 2))
			}
			other := r + reach*(1-2*g.IntN(2))
			limit := MaxLinks
			if other >= 0 && other < n && try < 40 {
				limit = min(want[other]+1, MaxLinks)
			}
			join(r, other, limit)
		}
	}
	slices.SortFunc(g.w.Links, func(x, y Link) int { return cmp.Or(x.A-y.A, x.B-y.B) })
}

func (g *generator) direction(delayUS, rateKbit int) Direction {
	d := Direction{DelayUS: delayUS, JitterUS: g.IntN(min(delayUS/4, 6000)), RateKbit: rateKbit}
	d.LossPPM = g.pick([]int{0, 100, 1000, 5000, 20_000}, 550, 300, 120, 25, 5)
	if g.Shape == Lossy {
		d.JitterUS, d.LossPPM = 4*d.JitterUS, g.pick([]int{5000, 20_000, 50_000}, 5, 4, 1)
	}
	return d
}

// makeMembers gives a third of the routers to a member who already has one.
func (g *generator) makeMembers() {
	for r := range g.Routers {
		member := len(g.members)
		if r > 0 && g.IntN(3) == 0 {
			member = g.w.Routers[max(0, r-g.logUniform(g.Routers))]
		} else {
			g.members = append(g.members, nil)
		}
		g.w.Routers, g.members[member] = append(g.w.Routers, member), append(g.members[member], r)
	}
	for _, member := range g.Perm(len(g.members)) {
		if float64(len(g.w.Observers)) < math.Round(g.ObserverShare*float64(g.Routers)) {
			g.w.Observers = append(g.w.Observers, g.members[member]...)
		}
	}
	slices.Sort(g.w.Observers)
}

// makeBlocks spreads blocks unevenly, and puts each behind an uplink of twice its load, if there is one.
func (g *generator) makeBlocks() {
	count, ends := max(1, int(g.BlocksEach*float64(g.Routers))), g.w.Ends()
	weights := 0.0
	for rank := range count {
		weights += math.Pow(float64(rank+1), -zipf)
	}
	totalKbit := g.FetchesPerS * float64(g.Routers) * MeanBytes(documentSizes) * 8 / 1000
	for rank := range count {
		neededKbit := int(2 * totalKbit * math.Pow(float64(rank+1), -zipf) / weights)
		holder := g.IntN(g.Routers)
		if rank > 0 && g.IntN(2) == 0 {
			holder = g.w.Blocks[g.IntN(rank)].Holders[0]
		}
		suits := func(router int) bool {
			holdsBusier := rank < g.Apart && slices.ContainsFunc(g.w.Blocks, func(b Block) bool { return slices.Contains(b.Holders, router) })
			return UplinkKbit(ends[router]) >= neededKbit && !holdsBusier
		}
		for try := 0; !suits(holder) && try < 100; try++ {
			holder = g.IntN(g.Routers)
		}
		block := Block{Services: g.pick([]int{1, 2, 3, 4, 8}, 64, 22, 8, 5, 1), Holders: []int{holder}}
		own := g.members[g.w.Routers[holder]]
		if second := own[g.IntN(len(own))]; second != holder && g.IntN(10) == 0 {
			block.Holders = []int{min(holder, second), max(holder, second)}
		}
		g.w.Blocks = append(g.w.Blocks, block)
	}
}

func (g *generator) makeTimeline() {
	var churnStart Millis
	if g.LoneFailures > 0 {
		churnStart = Millis(5000 + loneGap*g.LoneFailures)
		g.addLoad("lone-failures", 0, churnStart)
	}
	churnEnd := churnStart + g.Fetching
	g.w.Duration = churnEnd + g.Deadline
	g.addLoad("main", churnStart, churnEnd)
	busy := outages{routers: map[int]Millis{}, links: map[int]Millis{}}
	for i := range g.LoneFailures {
		g.addFault(Millis(5000+loneGap*i), []Action{Kill, Cut}[i%2], churnStart+Millis(g.IntN(20_000)), busy)
	}
	// The count is fixed, not drawn, so that short runs with different seeds are comparable.
	times := make([]Millis, int(math.Round(g.FaultsPerS*float64(g.Routers)*g.Fetching.Duration().Seconds())))
	for i := range times {
		times[i] = churnStart + Millis(g.IntN(int(g.Fetching)))
	}
	if g.Split {
		times = nil
		g.addSplit(churnStart)
	}
	slices.Sort(times)
	for _, at := range times {
		g.addFault(at, []Action{Kill, Cut, Pause}[g.pick([]int{0, 1, 2}, 60, 32, 8)], at+Millis(5000+g.IntN(85_000)), busy)
	}
	g.w.sortEvents()
}

// perS is how many fetches all routers make in a second.
func (g *generator) perS() int { return max(1, int(math.Round(g.FetchesPerS*float64(g.Routers)))) }

// addLoad adds a load of the Usual demand, if that is the recipe's.
func (g *generator) addLoad(name string, start, end Millis) {
	if g.FetchesPerS == 0 || g.Demand != Usual {
		return
	}
	g.w.Loads = append(g.w.Loads, Load{
		Name: name, Start: start, End: end, PerS: g.perS(),
		Blocks: BlockRange{Count: len(g.w.Blocks)}, Zipf: zipf, Deadline: g.Deadline, Seed: uint64(g.Uint32()),
		Sizes: documentSizes,
	})
}

// outages holds until when each router and link is taken.
type outages struct{ routers, links map[int]Millis }

// addFault fails a random router or link, unless that one is already out.
func (g *generator) addFault(at Millis, do Action, until Millis, busy outages) {
	fault, taken, target := Event{At: at, Do: do}, busy.routers, g.IntN(g.Routers)
	if do == Cut {
		taken, target = busy.links, g.IntN(len(g.w.Links))
		fault.Link = target
	} else {
		fault.Router = target
	}
	if end, wasOut := taken[target]; wasOut && end >= at {
		return
	}
	taken[target] = until
	g.w.Events = append(g.w.Events, fault)
	undo := fault
	undo.At, undo.Do = until, map[Action]Action{Kill: Restart, Cut: Restore, Pause: Resume}[do]
	if do == Kill {
		undo.Disk = DiskKept
	}
	if until < g.w.Duration-g.Deadline {
		g.w.Events = append(g.w.Events, undo)
	}
}
