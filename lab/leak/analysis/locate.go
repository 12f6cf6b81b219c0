package analysis

import (
	"cmp"
	"math"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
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

// locateOrigins places each door on the map, and then each beacon's originators.
func (e *Evidence) locateOrigins() {
	e.byMetric = newLocator(e.m, e.observer)
	var withDoors []int
	for i, router := range each(e.doors, func(s *subject) int { return e.bestFit(e.byMetric.misfits(s.editions[0], lowestMetric), true) }) {
		if e.doors[i].router = router; router != Nobody {
			withDoors = append(withDoors, router)
		}
	}
	slices.Sort(withDoors)
	withDoors = slices.Compact(withDoors)

	anycast := e.newAnycastFit(withDoors)
	var editions []*edition
	for _, s := range e.allBlocks {
		editions = append(editions, s.editions...)
	}
	each(editions, func(d *edition) bool {
		misfits, ranked := e.byMetric.misfits(d, lowestMetric), slices.Clone(withDoors)
		slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(misfits[a], misfits[b]) })
		d.origin, d.heralds = e.bestFit(misfits, false), anycast.refine(d, ranked[:min(len(ranked), claim.MaxHeralds)])
		return true
	})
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
