package analysis

import (
	"time"

	"lanternwick.org/wick/lab/friendmap"
)

// Guesses names a router, or Nobody, for each block.
type Guesses []int

// tick is the period on which routers send their changes.
const tick = 20 * time.Millisecond

// Routing runs the analyses that use routing and directory messages alone.
func (e *Evidence) Routing() map[string]Guesses {
	e.locateEntrances()
	rarest := e.rarestHerald()
	return map[string]Guesses{
		"routing-lowest":       e.vote(e.lowestFriend),
		"routing-fit":          e.vote(rarest),
		"routing-first":        e.vote(func(d *edition) int { return e.leastOf(d, e.sentAt) }),
		"routing-first-fit":    e.vote(func(d *edition) int { return d.entered }),
		"routing-first-near":   e.vote(func(d *edition) int { return e.beside(d.entered) }),
		"routing-first-saved":  e.vote(func(d *edition) int { return e.leastOf(d, func(h *hearing) float64 { return float64(h.saved) }) }),
		"routing-centre":       each(e.blocks, func(s *subject) int { return e.centre(s.editions) }),
		"routing-split-fit":    e.afterSplit(rarest),
		"routing-split-centre": e.afterSplit(func(d *edition) int { return e.centre([]*edition{d}) }),
		"routing-forgiven":     each(e.blocks, e.forgiven),
		"routing-coincidence":  e.coincidences(),
	}
}

// locateEntrances fits the times at which each record arrived to the router that it spread from.
func (e *Evidence) locateEntrances() {
	byTime := newLocator(e.m.Repriced(func(l friendmap.Link) int { return int((l.RTT + tick).Milliseconds() / 2) }), e.observer)
	each(e.blocks, func(s *subject) bool {
		for _, d := range s.editions {
			d.entered = e.bestFit(byTime.misfits(d, func(h *hearing) float64 { return e.sentAt(h) - milliseconds(d.appeared) }), false)
		}
		return true
	})
}

// rarestHerald returns a guess that blames the herald with the fewest other
// blocks. An owner that heralds itself has only its own.
func (e *Evidence) rarestHerald() func(*edition) int {
	duties := tally{}
	for _, s := range e.allBlocks {
		for _, d := range s.editions {
			for _, herald := range d.heralds {
				duties[herald]++
			}
		}
	}
	return func(d *edition) int {
		rarity := tally{}
		for _, herald := range d.heralds {
			if !e.observer[herald] {
				rarity[herald] = -duties[herald]
			}
		}
		return rarity.best()
	}
}

// lowestFriend blames the friend with the lowest metric for any of a beacon's heralds.
func (e *Evidence) lowestFriend(d *edition) int {
	var all edition
	for _, address := range d.doors {
		if door := e.subjects[address]; door != nil {
			all.hearings = append(all.hearings, door.editions[0].hearings...)
		}
	}
	return e.leastOf(&all, lowestMetric)
}

// beside blames the router nearest to a door, in case owners use doors that are near them.
func (e *Evidence) beside(door int) int {
	nearest := Nobody
	if door != Nobody {
		e.m.Explore(door, func(p friendmap.Path) bool {
			if nearest == Nobody && p.End != door && !e.observer[p.End] {
				nearest = p.End
			}
			return nearest == Nobody
		})
	}
	return nearest
}

// vote asks each beacon of a block, and weighs most those that bring a new claim.
func (e *Evidence) vote(guess func(*edition) int) Guesses {
	return each(e.blocks, func(s *subject) int {
		votes := tally{}
		for i, d := range s.editions {
			if router := guess(d); router != Nobody {
				votes[router]++
				if i == 0 || !d.SameClaim(s.editions[i-1].Edition) {
					votes[router] += 0.5
				}
			}
		}
		return votes.best()
	})
}

// afterSplit asks only the beacon that last replaced another, in case it was drawn in an island.
func (e *Evidence) afterSplit(guess func(*edition) int) Guesses {
	return each(e.blocks, func(s *subject) int {
		if len(s.editions) < 2 {
			return Nobody
		}
		return guess(s.editions[len(s.editions)-1])
	})
}

// leastOf blames the friend with the least reading. It needs no map.
func (e *Evidence) leastOf(d *edition, reading func(*hearing) float64) int {
	friend, least := Nobody, 0.0
	for i := range d.hearings {
		if h := &d.hearings[i]; h.first != nil && !e.observer[h.friend] {
			if value := reading(h); friend == Nobody || value < least {
				friend, least = int(h.friend), value
			}
		}
	}
	return friend
}

func (e *Evidence) sentAt(h *hearing) float64 {
	return milliseconds(h.first.At - e.m.Link(int(h.friend), int(h.observer)).RTT/2)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// centre blames the router nearest to all the heralds of some beacons.
// It breaks any design whose heralds tend to be near the owner.
func (e *Evidence) centre(editions []*edition) int {
	seen, distances := map[int]bool{}, make([]float64, e.m.Routers())
	for _, d := range editions {
		for _, herald := range d.heralds {
			if !seen[herald] {
				seen[herald] = true
				for r, metric := range e.tree(herald).Metric {
					distances[r] += float64(metric) * float64(metric)
				}
			}
		}
	}
	if len(seen) == 0 {
		return Nobody
	}
	return e.bestFit(distances, false)
}
