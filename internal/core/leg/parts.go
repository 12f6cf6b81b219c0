package leg

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A router without transit joins none of its friends to another, so they may lie in different parts of the mesh.
// It reaches a guard in any part, but readers and records reach that guard only from its own. So guards keep
// to the largest part. A guard in each would show that the owner is where the parts meet.
const (
	partsGap = time.Second
	// Friends that had routes by way of this router have repaired them after this long.
	partsSettle = 4 * time.Second
)

// parts has a bit for each friend that is cut off from most of the mesh.
type parts struct {
	cut, seen uint32
	since     time.Duration // when seen came to differ from cut
}

func (p *parts) cutOff(f route.Friend) bool { return f != Anyone && p.cut>>f&1 != 0 }

// reviewParts moves the guards' legs away from friends that are cut off, and returns when to look again.
func (t *DoorSets) reviewParts() time.Duration {
	p, now, transit := &t.parts, t.d.Loop.Now(), t.d.Table.Transit()
	seen := uint32(0)
	if !transit {
		seen = t.cutOffFriends()
	}
	if seen != p.seen || p.since == 0 {
		p.seen, p.since = seen, now
	}
	if seen != p.cut && (transit || now >= p.since+partsSettle) {
		p.cut, t.Guards.triedAt = seen, 0
		for _, m := range t.Guards.members {
			if m.Wake(); m.end != nil && slices.ContainsFunc(m.end.options.Via, p.cutOff) {
				m.HangUp()
			}
		}
	}
	if transit {
		return sched.Never
	}
	return now + partsGap // a change in the routes of a friend who is not a next hop wakes nobody
}

// cutOffFriends finds the friends that reach under half as many doors as the allowed one that reaches most.
// Only remembered doors count, or a friend could mint some and so draw the guards to itself.
func (t *DoorSets) cutOffFriends() (cut uint32) {
	var reach [route.MaxFriends]int
	for f := range route.Friend(route.MaxFriends) {
		if !t.allows(f) || !t.d.Flows.Linked(f) {
			continue
		}
		for _, d := range t.census.Known {
			if t.d.Table.Offers(f, d.Door) {
				reach[f]++
			}
		}
	}
	for f, doors := range reach {
		if t.d.Flows.Linked(route.Friend(f)) && 2*doors < slices.Max(reach[:]) && t.allows(route.Friend(f)) {
			cut |= 1 << f
		}
	}
	return cut
}
