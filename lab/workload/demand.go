package workload

import (
	"fmt"
	"math"
	"slices"
)

// Demand says which sites there are, and how their readers are spread among them.
type Demand string

// The demands that Generate makes. All but Usual have a tail of one deadline; see Load.Tail.
const (
	Usual   Demand = "usual"   // Lanternwick's blocks, of which a few are far busier than the rest
	Even    Demand = "even"    // the same traffic, spread evenly, so that only the middle of the mesh can fill
	Busy    Demand = "busy"    // Lanternwick's busiest blocks at their true rates, with repeated documents, beside quiet ones
	Lottery Demand = "lottery" // many sites on wide lines, each asked for as many pages as Lanternwick's busiest
)

// These follow from Lanternwick's 878 fetches a second on 25,000 blocks.
const (
	busySites, busyPerS       = 30, 143
	busiestKbit               = 60_000
	lotterySites, lotteryPerS = 40, 23
)

const (
	evenSites     = 1000
	busyDocuments = 20
	// The narrowest uplinks that hold a site: a quiet one, one of the lottery, and the busiest.
	quietKbit, lotteryKbit, widestKbit = 10_000, 50_000, 100_000
)

// For returns the recipe with a demand, and with the size and times that go with it. Only Usual has faults and observers.
func (r Recipe) For(d Demand) Recipe {
	if r.Demand = d; d == Usual {
		return r
	}
	r.Routers, r.Fetching, r.FaultsPerS, r.ObserverShare = 9000, 30_000, 0, 0
	switch d {
	case Even:
		r.Routers = 2000
	case Lottery:
		r.Fetching, r.Deadline = 20_000, 15_000
	}
	return r
}

// makeDemand makes the blocks and loads of any demand but Usual.
func (g *generator) makeDemand() error {
	switch g.Demand {
	case Even:
		return g.addSites(Load{Name: "main", PerS: g.perS()}, slices.Repeat([]int{quietKbit}, min(evenSites, g.Routers/2)))
	case Lottery:
		return g.addSites(Load{Name: "main", PerS: lotterySites * lotteryPerS, Sizes: documentSizes[:1]}, slices.Repeat([]int{lotteryKbit}, lotterySites))
	}
	if g.perS() <= busyPerS {
		return fmt.Errorf("the busy sites alone get %d fetches a second, and this mesh makes %d: give it more routers or more load", busyPerS, g.perS())
	}
	uplinks, repeated := make([]int, busySites), Reading{Documents: busyDocuments, DocumentZipf: 1}
	for rank := range uplinks {
		uplinks[rank] = min(widestKbit, int(2*busiestKbit*math.Pow(float64(rank+1), -zipf)))
	}
	if err := g.addSites(Load{Name: "busy", PerS: busyPerS, Zipf: zipf, Reading: repeated}, uplinks); err != nil {
		return err
	}
	return g.addSites(Load{Name: "quiet", PerS: g.perS() - busyPerS, Reading: repeated}, slices.Repeat([]int{quietKbit}, g.Routers/3))
}

// addSites adds a load and its sites. Each is on a router that holds no other, and has at least that uplink in kbit/s.
func (g *generator) addSites(l Load, uplinks []int) error {
	ends, free := g.w.Ends(), g.Perm(g.Routers)
	for _, b := range g.w.Blocks {
		free = slices.DeleteFunc(free, func(r int) bool { return r == b.Holders[0] })
	}
	l.Blocks = BlockRange{First: len(g.w.Blocks), Count: len(uplinks)}
	for _, kbit := range uplinks {
		i := slices.IndexFunc(free, func(r int) bool { return UplinkKbit(ends[r]) >= kbit })
		if i < 0 {
			return fmt.Errorf("too few routers have %d Mbit/s for the sites of %s: give the mesh more routers", kbit/1000, g.Demand)
		}
		g.w.Blocks = append(g.w.Blocks, Block{Services: 1, Holders: []int{free[i]}})
		free = slices.Delete(free, i, i+1)
	}
	if l.Sizes == nil {
		l.Sizes = documentSizes
	}
	l.End, l.Tail, l.Deadline, l.Seed = g.Fetching, g.Deadline, g.Deadline, uint64(g.Uint32())
	g.w.Loads = append(g.w.Loads, l)
	return nil
}
