package census

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// Arbiters are a few doors by which two routers that cannot reach each other tell which of them may act: only one side
// of a split has routes to most of them. Nothing is sent to an arbiter. See journal/arbiters.md.

const (
	leastArbiters = 3
	// MaxArbiters bounds a list of them.
	MaxArbiters = 15
	// missedAfter is a little more than a round takes on a router that stays on.
	missedAfter = round + time.Minute
)

// Arbiters returns an odd number of reachable doors, by address: those that have lasted at least half as long as the second
// most lasting. Among equals it keeps the present ones, and then chance decides, so a list shows nothing of nearness.
// It returns the present ones while the table is still filling, or they are steady. Each change adds a notice to every directory.
func (c *Census) Arbiters(present []claim.Address) []claim.Address {
	doors := slices.DeleteFunc(slices.Clone(c.Known), func(k Known) bool { return !c.routed(k.Door) })
	if !c.Settled() || len(doors) < leastArbiters || areSteady(present, doors) {
		return present
	}
	rank := func(k Known) int {
		if slices.Contains(present, k.Door) {
			return 2*int(k.Lasted) + 1
		}
		return 2 * int(k.Lasted)
	}
	c.rand.Shuffle(len(doors), func(i, j int) { doors[i], doors[j] = doors[j], doors[i] })
	slices.SortStableFunc(doors, func(a, b Known) int { return cmp.Compare(rank(b), rank(a)) })
	n := leastArbiters
	for n+2 <= min(len(doors), MaxArbiters) && 2*doors[n+1].Lasted >= doors[1].Lasted {
		n += 2
	}
	chosen := make([]claim.Address, n)
	for i := range chosen {
		chosen[i] = doors[i].Door
	}
	slices.SortFunc(chosen, claim.Address.Compare)
	return chosen
}

// areSteady reports whether most of some arbiters have lasted a night, with one to spare.
func areSteady(arbiters []claim.Address, routed []Known) bool {
	steady := 0
	for _, k := range routed {
		if int(k.Lasted) >= roundsADay/2 && slices.Contains(arbiters, k.Door) {
			steady++
		}
	}
	return 2*(steady-1) > len(arbiters)
}

// ReachesMost reports whether over half of some arbiters have a route now. If none are named, every remembered door is one.
func (c *Census) ReachesMost(arbiters []claim.Address) bool {
	if len(arbiters) == 0 {
		a := c.absences()
		return 2*(len(c.Known)-a.lost-a.repairing) > c.whole()
	}
	reached := 0
	for _, door := range arbiters {
		if c.routed(door) {
			reached++
		}
	}
	return 2*reached > len(arbiters)
}

// ReachesMostOfAny reports whether ReachesMost holds for every list that could be made of remembered doors.
func (c *Census) ReachesMostOfAny() bool {
	a := c.absences()
	return !c.Partial() && 2*(a.lost+a.repairing) < leastArbiters
}

// routed is Reaches without the hope of a repair.
func (c *Census) routed(door claim.Address) bool {
	var hops [8]route.Hop
	r := c.table.Route(door, hops[:0])
	return r.Local && c.table.Transit() || len(r.Hops) > 0
}

// countLasting adds a round to each door that has a route. The night's rounds count too, since they tell doors apart.
func (c *Census) countLasting() {
	c.countAbsence(c.unix, round)
	c.CountedAt = c.unix
	for i := range c.Known {
		if k := &c.Known[i]; c.Reaches(k.Door) {
			k.Lasted = min(k.Lasted+1, longestLasting)
		} else {
			k.Lasted = 0
		}
	}
}

// NoteTime takes the wall clock before each Review. A router has its own door's route in every round that it counts, so it
// misses that door by the clock, when others would. A list of arbiters that treated it otherwise would name it.
func (c *Census) NoteTime(unix int64, own claim.Address) {
	if i, found := c.find(own); found && max(unix-c.CountedAt, c.CountedAt-unix) > int64(missedAfter/time.Second) {
		c.Known[i].Lasted = 0
	}
	if c.unix == 0 { // a start begins the round anew
		c.countAbsence(unix, round)
		c.CountedAt = unix
	}
	c.unix = unix
}
