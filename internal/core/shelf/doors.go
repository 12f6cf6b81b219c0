package shelf

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A block uses leastDoors, and one more for each usualLoad orders that are outstanding. More would each have to copy every piece.
	leastDoors, mostDoors, usualLoad = 4, 256, 8
	// A door is given up once two entries have missed within so many pieces, and is not drawn again for shunFor.
	missesApart, shunFor = 16, time.Minute
	// A draw crosses the leg, and in a small mesh most bring nothing new. These ration those.
	drawGap, drawBurst = 250 * time.Millisecond, 32
)

// doors are the shelves of one block. Which of them a reader is sent to does not depend on the piece,
// since the reader's entry sees the door, and could otherwise tell the page.
type doors struct {
	list    []*door // oldest first
	load    int
	shunned []*door // likewise
	draws   sched.Budget
}

type door struct {
	channel.Peer
	load      int           // orders outstanding
	probation int           // pieces that it must give before its last miss is forgiven
	missedBy  claim.Address // that reader's entry
	givenUp   bool
	givenUpAt time.Duration
}

func (d *doors) needed() int { return min(leastDoors+d.load/usualLoad, mostDoors) }

// FindDoors asks for those that are lacking. That takes a round trip, so it should not wait until a piece has its turn.
func (s *Set) FindDoors(by *flow.Bundle) {
	for range min(s.needed()-len(s.list), leastDoors) {
		if s.draws.Take(s.Loop.Now(), drawGap, drawBurst) {
			s.mesh.Draw(by, s.add)
		}
	}
}

// choose returns the least busy of the doors that are needed, or nil. So readers move off one whose paths are full.
func (s *Set) choose(by *flow.Bundle, avoid ...claim.Address) (best *door) {
	s.FindDoors(by)
	for _, d := range s.list[:min(s.needed(), len(s.list))] {
		if (best == nil || d.load < best.load) && !slices.Contains(avoid, d.Address) {
			best = d
		}
	}
	return best
}

// Draw asks the door that call leads to for a random one.
func Draw(loop *sched.Loop, call func(hello []byte) *channel.Channel, drawn func(channel.Peer)) {
	c := call(fixed.Append(nil, &request{Kind: kindDraw}))
	if c == nil {
		return
	}
	follow(loop, c.End, func() bool {
		var door channel.Peer
		reply, replied := c.Next()
		if _, ok := fixed.Cut(reply, &door); ok && door.Address != (claim.Address{}) {
			drawn(door)
		}
		return replied
	}, func() {})
}

// add takes a door that was drawn. Only about half of them can be shunned, or readers who miss could leave a small mesh with none.
func (s *Set) add(drawn channel.Peer) {
	for len(s.shunned) > 0 && (len(s.shunned) > leastDoors+len(s.list) || s.Loop.Now() >= s.shunned[0].givenUpAt+shunFor) {
		s.shunned = s.shunned[1:]
	}
	same := func(d *door) bool { return d.Address == drawn.Address }
	if !slices.ContainsFunc(s.list, same) && !slices.ContainsFunc(s.shunned, same) {
		s.list = append(s.list, &door{Peer: drawn})
		s.draws.Refund(drawGap)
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
		s.draws.Refund(leastDoors * drawGap) // so that it can be replaced
	}
}
