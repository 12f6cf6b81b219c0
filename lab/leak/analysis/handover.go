package analysis

import (
	"math"
	"slices"
)

const (
	// A guard's hand-over reaches a herald after a hello, its answer and the hand-over itself.
	handOverTrips = 1.5
	// timingPoints is how many of a herald's nearest vantage points time its start.
	timingPoints = 5
)

// locateGuards fits each block's guard to the moments at which its heralds began
// to advertise, in case those nearer to the guard began sooner.
func (e *Evidence) locateGuards(byTime *locator) {
	for i, guard := range each(e.blocks, func(s *subject) int {
		scores := tally{}
		for _, d := range s.editions {
			heralds, starts := e.heraldStarts(d, byTime)
			for _, door := range e.doors {
				if door.router == Nobody || len(heralds) < 2 {
					continue
				}
				var sum, squares float64
				for i, herald := range heralds {
					sent := starts[i] - handOverTrips*milliseconds(e.tree(herald).RTT[door.router])
					sum, squares = sum+sent, squares+sent*sent
				}
				// The logarithm keeps one bad beacon from outweighing the rest.
				scores[door.router] -= math.Log(100 + squares - sum*sum/float64(len(heralds)))
			}
		}
		return scores.best()
	}) {
		e.blocks[i].guard = guard
	}
}

// heraldStarts returns when each herald's route set out, in milliseconds from the beacon's appearance.
func (e *Evidence) heraldStarts(d *edition, byTime *locator) (heralds []int, starts []float64) {
	heard := map[int32]float64{}
	for _, h := range d.hearings {
		if _, known := heard[h.friend]; h.first != nil && !known {
			heard[h.friend] = milliseconds(h.lowestAt - d.appeared - e.m.Link(int(h.friend), int(h.observer)).RTT/2)
		}
	}
	for _, herald := range d.heralds {
		var estimates []float64
		for _, v := range byTime.near[herald] {
			if at, known := heard[v.router]; known && len(estimates) < timingPoints {
				estimates = append(estimates, at-float64(v.distance))
			}
		}
		if slices.Sort(estimates); len(estimates) > 0 {
			heralds, starts = append(heralds, herald), append(starts, estimates[len(estimates)/2])
		}
	}
	return heralds, starts
}

// besideGuard blames the router nearest to a block's guard, since guards are drawn from near doors.
func (e *Evidence) besideGuard(s *subject) int {
	if s.guard == Nobody {
		return Nobody
	}
	near := e.tree(s.guard).Order[1:]
	if i := slices.IndexFunc(near, func(r int32) bool { return !e.observer[r] }); i >= 0 {
		return int(near[i])
	}
	return Nobody
}
