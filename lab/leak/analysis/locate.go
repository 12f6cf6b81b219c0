package analysis

import (
	"math"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/lab/friendmap"
)

// nearPoints is how many vantage points judge each router. Near ones suffer
// least from unsent changes, and are not served by another origin.
const nearPoints = 40

// startSlack allows for a router beside the origin implying a lower start than the true one.
const startSlack = 12

// locator finds the origin of anything that grows along the map's cheapest
// paths from an unknown start: around the origin, a reading minus the distance
// is the same at every vantage point.
type locator struct {
	routers int
	near    [][]vantage // by router
}

type vantage struct{ router, distance int32 }

// isVantage reports whether observers hear from a router.
func isVantage(m *friendmap.Map, observer []bool, router int) bool {
	return slices.ContainsFunc(m.Links[router], func(l friendmap.Link) bool { return observer[l.To] })
}

func newLocator(m *friendmap.Map, observer []bool) *locator {
	routers := make([]int, m.Routers())
	for r := range routers {
		routers[r] = r
	}
	return &locator{routers: m.Routers(), near: each(routers, func(r int) (near []vantage) {
		m.Explore(r, func(p friendmap.Path) bool {
			if isVantage(m, observer, p.End) && len(near) < nearPoints {
				near = append(near, vantage{int32(p.End), int32(p.Cost)})
			}
			return len(near) < nearPoints
		})
		return near
	})}
}

// misfits returns, for each router, how badly it fits as an origin: the
// variance of the starts that it implies, and how far they are above the lowest
// plausible start. The second part rules out a mere bottleneck.
func (l *locator) misfits(d *edition, reading func(*hearing) float64) []float64 {
	readings := slices.Repeat([]float64{math.Inf(1)}, l.routers)
	for i := range d.hearings {
		if h := &d.hearings[i]; h.first != nil {
			readings[h.friend] = min(readings[h.friend], reading(h))
		}
	}
	misfits, starts, lowest := make([]float64, l.routers), make([]float64, l.routers), math.Inf(1)
	for r, near := range l.near {
		var n, sum, squares float64
		for _, v := range near {
			if start := readings[v.router] - float64(v.distance); start < math.MaxFloat64 {
				n, sum, squares = n+1, sum+start, squares+start*start
			}
		}
		if misfits[r] = math.Inf(1); n >= max(2, float64(len(near))/2) {
			misfits[r], starts[r] = max(0, squares/n-sum*sum/n/n), sum/n
			lowest = min(lowest, starts[r]+4*math.Sqrt(misfits[r]))
		}
	}
	for r, start := range starts {
		above := max(0, start-lowest-startSlack)
		misfits[r] += above * above
	}
	return misfits
}

func lowestMetric(h *hearing) float64 { return float64(h.lowest) }

// bestFit returns the router with the least misfit that is no observer, unless any may be.
func (e *Evidence) bestFit(misfits []float64, mayObserve bool) int {
	best, least := Nobody, math.Inf(1)
	for r, misfit := range misfits {
		if misfit < least && (mayObserve || !e.observer[r]) {
			best, least = r, misfit
		}
	}
	return best
}

// locateDoors places each door on the map, and so each beacon's heralds.
func (e *Evidence) locateDoors() {
	byMetric := newLocator(e.m, e.observer)
	for i, router := range each(e.doors, func(s *subject) int { return e.bestFit(byMetric.misfits(s.editions[0], lowestMetric), true) }) {
		e.doors[i].router = router
	}
	// Observers know their own doors.
	for _, log := range e.logs {
		for _, d := range log.Duties {
			if own := e.subjects[log.Flows[d.Flow].Address]; own != nil && d.Kind != door.OwnVisit && d.Kind != door.GuardVisit {
				own.router = log.Router
			}
		}
	}
	for _, s := range e.allBlocks {
		for _, d := range s.editions {
			for _, herald := range d.doors {
				if router := e.doorAt(herald); router != Nobody {
					d.heralds = append(d.heralds, router)
				}
			}
		}
	}
}

// heraldedBy reports whether a router ever seemed to herald the block.
func (s *subject) heraldedBy(router int) bool {
	return slices.ContainsFunc(s.editions, func(d *edition) bool { return slices.Contains(d.heralds, router) })
}

// doorAt returns the router of a door, or Nobody for any other address.
func (e *Evidence) doorAt(a claim.Address) int {
	if s := e.subjects[a]; s != nil {
		return s.router
	}
	return Nobody
}

// onlyHerald returns the door that a block's first beacon names, if it names just one.
func (e *Evidence) onlyHerald(s *subject) *subject {
	if len(s.editions) == 0 || len(s.editions[0].doors) != 1 {
		return nil
	}
	return e.subjects[s.editions[0].doors[0]]
}

// NextHops returns every router's next hop towards a door, or nil if the door was not placed.
func (e *Evidence) NextHops(door claim.Address) []int32 {
	if router := e.doorAt(door); router != Nobody {
		return e.tree(router).Next
	}
	return nil
}
