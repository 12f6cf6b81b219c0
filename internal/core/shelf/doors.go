package shelf

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// A block uses leastDoors, and one more for each usualLoad orders that are outstanding. More would each have to copy every piece.
	leastDoors, mostDoors, usualLoad = 4, 256, 8
	// A door is given up once two entries have missed within so many pieces, and is not drawn again for shunFor.
	missesApart, shunFor = 16, time.Minute
)

// doors are the shelves of one block. Which of them a reader is sent to does not depend on the piece,
// since the reader's entry sees the door, and could otherwise tell the page.
type doors struct {
	list    []*door // oldest first
	load    int
	shunned []*door // likewise
}

type door struct {
	address   claim.Address
	load      int           // orders outstanding
	probation int           // pieces that it must give before its last miss is forgiven
	missedBy  claim.Address // that reader's entry
	givenUp   bool
	givenUpAt time.Duration
}

// choose returns the least busy of the doors that are needed, or nil. So readers move off one whose paths are full.
func (s *Set) choose(avoid ...claim.Address) (best *door) {
	needed := min(leastDoors+s.load/usualLoad, mostDoors)
	for range min(needed-len(s.list), leastDoors) {
		s.draw()
	}
	for _, d := range s.list[:min(needed, len(s.list))] {
		if (best == nil || d.load < best.load) && !slices.Contains(avoid, d.address) {
			best = d
		}
	}
	return best
}

// draw adds a random door. Only about half of them can be shunned, or readers who miss could leave a small mesh with none.
func (s *Set) draw() {
	for len(s.shunned) > 0 && (len(s.shunned) > leastDoors+len(s.list) || s.Loop.Now() >= s.shunned[0].givenUpAt+shunFor) {
		s.shunned = s.shunned[1:]
	}
	address, ok := s.mesh.Draw()
	same := func(d *door) bool { return d.address == address }
	if ok && !slices.ContainsFunc(s.list, same) && !slices.ContainsFunc(s.shunned, same) {
		s.list = append(s.list, &door{address: address})
	}
}

// missedAt notes a miss by the guest of an entry, or with zeros by the holder. One entry may miss at every door.
func (s *Set) missedAt(d *door, entry claim.Address) {
	if d.probation > 0 && (entry != d.missedBy || entry == claim.Address{}) {
		s.giveUp(d)
	}
	d.probation, d.missedBy = missesApart, entry
}

// giveUp does nothing in a split, or the doors that were left would show on which side the holder had been.
func (s *Set) giveUp(d *door) {
	if !d.givenUp && s.mesh.Whole() {
		d.givenUp, d.givenUpAt, s.shunned = true, s.Loop.Now(), append(s.shunned, d)
		s.list = slices.DeleteFunc(s.list, func(other *door) bool { return other == d })
	}
}
