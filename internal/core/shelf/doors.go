package shelf

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// A block uses leastDoors, and one more for each usualLoad orders that are outstanding. More would each have to copy every piece.
	leastDoors, mostDoors, usualLoad = 4, 256, 8
	// A door is given up at its second miss within so many pieces, and is not drawn again for shunFor.
	missesApart, shunFor = 16, time.Minute
)

// doors are the shelves of one block. Which of them a reader is sent to does not depend on the piece,
// since the reader's entry sees the door, and could otherwise tell the page.
type doors struct {
	list    []*door // oldest first
	load    int
	shunned map[claim.Address]time.Duration // until
}

type door struct {
	address   claim.Address
	load      int // orders outstanding
	probation int // pieces that it must give before its last miss is forgiven
	givenUp   bool
}

// choose returns the least busy of the doors that are needed, or nil. So readers move off one whose paths are full.
func (s *Set) choose(avoid []claim.Address) (best *door) {
	needed := min(leastDoors+s.load/usualLoad, mostDoors)
	for range min(needed-len(s.list), leastDoors) {
		address, ok := s.mesh.Draw()
		if ok && s.Loop.Now() >= s.shunned[address] && !slices.ContainsFunc(s.list, func(d *door) bool { return d.address == address }) {
			s.list = append(s.list, &door{address: address})
		}
	}
	for _, d := range s.list[:min(needed, len(s.list))] {
		if (best == nil || d.load < best.load) && !slices.Contains(avoid, d.address) {
			best = d
		}
	}
	return best
}

func (s *Set) missedAt(d *door) {
	if d.probation > 0 {
		s.giveUp(d)
	}
	d.probation = missesApart
}

// giveUp does nothing in a split, or the doors that were left would show on which side the holder had been.
func (s *Set) giveUp(d *door) {
	if !d.givenUp && s.mesh.Whole() {
		d.givenUp, s.shunned[d.address] = true, s.Loop.Now()+shunFor
		s.list = slices.DeleteFunc(s.list, func(other *door) bool { return other == d })
	}
}
