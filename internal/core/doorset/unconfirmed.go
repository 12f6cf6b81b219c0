package doorset

import (
	"slices"

	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
)

// unconfirmedHandicap leaves the other friends feasible, however short the routes that an unconfirmed one offers.
const unconfirmedHandicap = lastHandicap / 2

// SetUnconfirmed names the friends who may have stolen their invitation. No leg starts at one.
// A founder has no other friends, so nobody else could read its sites, and it serves them at its own door.
func (t *Sets) SetUnconfirmed(list []route.Friend, founder bool) {
	var unconfirmed friends
	for _, f := range list {
		unconfirmed |= 1 << f
	}
	if unconfirmed == t.unconfirmed && founder == t.founder {
		return
	}
	t.unconfirmed, t.founder = unconfirmed, founder
	for _, set := range t.both() {
		set.triedAt, set.drawAt, set.draws = 0, 0, 0
		set.remove(func(m *Member) bool { return t.Unconfirmed(m.Via) || slices.ContainsFunc(m.Starts(), t.Unconfirmed) })
	}
	t.setHandicap(t.handicap)
	t.Review()
}

// Unconfirmed reports whether SetUnconfirmed has named a friend.
func (t *Sets) Unconfirmed(f route.Friend) bool { return t.unconfirmed.has(f) }

// AnyUnconfirmed reports whether it has named any.
func (t *Sets) AnyUnconfirmed() bool { return t.unconfirmed != 0 }

// shunsOwnDoor reports whether all that passed the router's own door would go on by an unconfirmed friend.
func (t *Set) shunsOwnDoor() bool {
	if t.t.unconfirmed == 0 || t.Role == leg.Guard && t.t.founder {
		return false
	}
	for f := range route.Friend(route.MaxFriends) {
		if t.t.d.Flows.Linked(f) && !t.t.Unconfirmed(f) {
			return false
		}
	}
	return true
}
