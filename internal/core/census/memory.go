package census

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

const (
	// round is the unit of the memory's ages. Only time online counts.
	round = 10 * time.Minute
	// A door that has been out of reach for a day is forgotten.
	forgetAfter = 24 * time.Hour / round
	// After matureAfter rounds, the memory takes in only doors that have lasted
	// half as long, and grows by at most one part in growth in each round.
	matureAfter = 6
	growth      = 50
	// MaxKnown is room for a mesh of over ten times Lanternwick's size.
	MaxKnown = 1 << 14
)

// Memory is the doors that a router has seen lately, whether or not it can
// reach them now. Heralds are drawn from it, so a split does not show in them.
type Memory struct {
	Rounds uint8   // up to matureAfter
	Known  []Known // by address
}

// Known is a remembered door.
type Known struct {
	Door   claim.Address
	Missed uint8 // rounds since it last had a route
}

// Mature reports whether the router has seen enough to be wary of new doors.
func (m *Memory) Mature() bool { return m.Rounds >= matureAfter }

// Remembers reports whether a door is in the memory.
func (m *Memory) Remembers(door claim.Address) bool {
	_, found := slices.BinarySearchFunc(m.Known, door, func(k Known, a claim.Address) int { return k.Door.Compare(a) })
	return found
}

// age starts a new round. The reachable doors are sorted by address.
func (m *Memory) age(reachable []route.Door) {
	m.Rounds = min(m.Rounds+1, matureAfter)
	for i := range m.Known {
		k := &m.Known[i]
		k.Missed++
		if _, found := slices.BinarySearchFunc(reachable, k.Door, func(d route.Door, a claim.Address) int { return d.Address.Compare(a) }); found {
			k.Missed = 0
		}
	}
	m.Known = slices.DeleteFunc(m.Known, func(k Known) bool { return k.Missed >= uint8(forgetAfter) })
}

func (m *Memory) admit(doors []route.Door, now time.Duration, chance *rand.Rand) {
	doors = slices.DeleteFunc(doors, func(d route.Door) bool {
		return m.Remembers(d.Address) || m.Mature() && len(m.Known) >= MinPool && now-d.Since < matureAfter*round/2
	})
	room := MaxKnown - len(m.Known)
	if m.Mature() {
		room = min(room, MinPool+len(m.Known)/growth)
	}
	// The oldest go first. Among equals chance decides: nearness would show where
	// the router is, and a minter can choose its addresses.
	chance.Shuffle(len(doors), func(i, j int) { doors[i], doors[j] = doors[j], doors[i] })
	slices.SortStableFunc(doors, func(a, b route.Door) int { return cmp.Compare(a.Since/round, b.Since/round) })
	doors = doors[:min(len(doors), room)]
	m.Known = slices.Grow(m.Known, len(doors))
	for _, d := range doors {
		m.Known = append(m.Known, Known{Door: d.Address})
	}
	slices.SortFunc(m.Known, func(a, b Known) int { return a.Door.Compare(b.Door) })
}
