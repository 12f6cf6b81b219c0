package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A router without transit joins none of its friends to another, so they may lie in different parts of the mesh.
// It reaches a guard in any part, but readers and records reach that guard only from its own. So guards keep
// to the largest part. A guard in each would let any friend pose as a part, and see which sites still answer there.
//
// Friends that had routes by way of this router have repaired them after partsSettle.
const partsSettle = 4 * time.Second

// friends has a bit for each of some friends.
type friends uint32

func (s friends) has(f route.Friend) bool { return f != leg.Anyone && s>>f&1 != 0 }

// parts says which friends are cut off from the part that the router serves.
type parts struct {
	cut, seen friends
	since     time.Duration // when seen came to differ from cut
	served    route.Friend  // a friend in that part, while any is cut off
}

// Apart reports whether the router serves no site to a friend's part of the mesh, because it has no transit.
func (t *Sets) Apart(f route.Friend) bool { return t.parts.cut.has(f) }

// Serves reports whether a door can be reached, and lies in the part of the mesh that the router serves.
func (t *Sets) Serves(door claim.Address) bool {
	if t.parts.cut == 0 {
		return t.census.Reaches(door)
	}
	by := t.offering(door)
	return t.census.Reaches(door) && (by == 0 || by&^t.parts.cut != 0)
}

// Joins reports whether a member can reach a door. It cannot if the way leads through this router, and that has no transit.
func (t *Sets) Joins(m *Member, door claim.Address) bool {
	return t.d.Table.Transit() || m.Door() == t.d.Self || door == t.d.Self || t.offering(door)&t.offering(m.Door()) != 0
}

func (t *Sets) offering(door claim.Address) (by friends) {
	for f := range route.Friend(route.MaxFriends) {
		if t.d.Flows.Linked(f) && t.d.Table.Offers(f, door) {
			by |= 1 << f
		}
	}
	return by
}

// reviewParts moves the guards' legs away from friends that are cut off, and returns when to look again.
func (t *Sets) reviewParts() time.Duration {
	p, now, transit := &t.parts, t.d.Loop.Now(), t.d.Table.Transit()
	served, seen := leg.Anyone, friends(0)
	if !transit {
		served, seen = t.largestPart()
	}
	if seen != p.seen || p.since == 0 {
		p.seen, p.since = seen, now
	}
	if seen == p.cut {
		return sched.Never
	}
	if !transit && now < p.since+partsSettle {
		return p.since + partsSettle
	}
	p.cut, p.served = seen, served
	t.moveGuards()
	t.OnParts()
	return sched.Never
}

// moveGuards follows a change of the friends at which guards' legs may start.
func (t *Sets) moveGuards() {
	t.Guards.triedAt = 0
	for _, m := range t.Guards.members {
		m.Wake()
		if slices.ContainsFunc(m.Starts(), func(f route.Friend) bool { return !t.carries(f) }) {
			m.HangUp()
		}
	}
}

// largestPart returns the allowed friend that reaches most doors, and the friends that reach under half of those.
// Only remembered doors count, or a friend could mint some and so draw the guards to itself.
func (t *Sets) largestPart() (best route.Friend, others friends) {
	offers := make([]friends, len(t.census.Known))
	for i, d := range t.census.Known {
		offers[i] = t.offering(d.Door)
	}
	shared := func(a, b route.Friend) (doors int) {
		for _, by := range offers {
			if by.has(a) && by.has(b) {
				doors++
			}
		}
		return doors
	}
	home, _ := t.hops()
	if t.parts.cut != 0 {
		home = t.parts.served
	}
	best, most := leg.Anyone, 0
	for f := range route.Friend(route.MaxFriends) {
		if !t.allows(f) || !t.d.Flows.Linked(f) {
			continue
		}
		if reach := shared(f, f); reach > most || reach == most && shared(f, home) > shared(best, home) {
			best, most = f, reach
		}
	}
	for f := range route.Friend(route.MaxFriends) {
		if t.d.Flows.Linked(f) && 2*shared(f, best) < most {
			others |= 1 << f
		}
	}
	return best, others
}
