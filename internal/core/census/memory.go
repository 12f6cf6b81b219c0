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
	round      = 10 * time.Minute
	roundsADay = int(24 * time.Hour / round)
	// A door that has been out of reach for a day is forgotten. In an island that takes a month.
	forgetAfter   = roundsADay
	islandSlowing = 30
	// Doors that have lasted for a week are equals.
	longestLasting = uint16(7 * roundsADay)
	// After matureAfter rounds, the memory takes in only doors that have lasted half as long.
	// Besides replacing what it forgets, it grows in a day by leastGrowth and one part in growth.
	matureAfter         = 6
	leastGrowth, growth = 8, 50
	// MaxKnown is room for a mesh of over ten times Lanternwick's size.
	MaxKnown = 1 << 14
)

// Memory is the doors that a router has seen lately, whether or not it can
// reach them now. Heralds are drawn from it, so a split does not show in them.
type Memory struct {
	Rounds uint8   // up to matureAfter
	Known  []Known // by address
	// Expected is how many doors the mesh had under a release that remembered none, until most of that many are known.
	Expected int
	// CountedAt is the Unix time at which the present round began.
	CountedAt int64
	// Absence is the router's own, until then.
	Absence Absence
}

// Known is a remembered door.
type Known struct {
	Door   claim.Address
	Missed uint8  // rounds since it last had a route
	Lasted uint16 // rounds since it last had none
}

// Mature reports whether the router has been in the whole mesh for long enough to know it.
func (m *Memory) Mature() bool { return m.Rounds >= matureAfter }

// Wary reports whether it doubts the doors that it does not remember.
func (m *Memory) Wary() bool { return m.Mature() && len(m.Known) >= MinPool }

// Remembers reports whether a door is in the memory.
func (m *Memory) Remembers(door claim.Address) bool {
	_, found := m.find(door)
	return found
}

func (m *Memory) find(door claim.Address) (int, bool) {
	return slices.BinarySearchFunc(m.Known, door, func(k Known, a claim.Address) int { return k.Door.Compare(a) })
}

// age counts a round against the doors that are missing. The reachable doors are sorted by address.
func (m *Memory) age(reachable []route.Door) {
	m.Expected -= (m.Expected + forgetAfter - 1) / forgetAfter
	for i := range m.Known {
		k := &m.Known[i]
		k.Missed++
		if _, found := slices.BinarySearchFunc(reachable, k.Door, func(d route.Door, a claim.Address) int { return d.Address.Compare(a) }); found {
			k.Missed = 0
		}
	}
	m.Known = slices.DeleteFunc(m.Known, func(k Known) bool { return k.Missed >= uint8(forgetAfter) })
}

// admit takes in new doors. They cost nothing to mint, so a mature memory takes few.
func (m *Memory) admit(doors []route.Door, forgotten int, now time.Duration, chance *rand.Rand) {
	wary := m.Wary()
	doors = slices.DeleteFunc(doors, func(d route.Door) bool {
		return m.Remembers(d.Address) || wary && now-d.Since < matureAfter*round/2 || !WidelyKnown(d.Distance, chance.Uint64)
	})
	room := MaxKnown - len(m.Known)
	if wary {
		room = min(room, forgotten+(leastGrowth+len(m.Known)/growth+chance.IntN(roundsADay))/roundsADay)
	}
	if len(doors) > room {
		doors = inTurns(doors, chance)[:room]
	}
	m.Known = slices.Grow(m.Known, len(doors))
	for _, d := range doors {
		m.Known = append(m.Known, Known{Door: d.Address})
	}
	slices.SortFunc(m.Known, func(a, b Known) int { return a.Door.Compare(b.Door) })
}

// inTurns orders doors so that friends take turns, each with the oldest that lies behind it.
// One member's mint lies behind one friend, and so cannot keep all honest doors waiting.
// Among equals chance decides: nearness would show where the router is, and a minter can choose its addresses.
func inTurns(doors []route.Door, chance *rand.Rand) []route.Door {
	chance.Shuffle(len(doors), func(i, j int) { doors[i], doors[j] = doors[j], doors[i] })
	slices.SortStableFunc(doors, func(a, b route.Door) int { return cmp.Compare(a.Since/round, b.Since/round) })
	const vias = route.MaxFriends + 1 // our own door has none
	var turns [vias]int
	order, place := chance.Perm(vias), map[claim.Address]int{}
	for _, d := range doors {
		place[d.Address] = turns[d.Via+1]*vias + order[d.Via+1]
		turns[d.Via+1]++
	}
	slices.SortFunc(doors, func(a, b route.Door) int { return place[a.Address] - place[b.Address] })
	return doors
}
