package doorset

import (
	"slices"

	"lanternwick.org/wick/internal/core/route"
)

// unconfirmedHandicap leaves the other friends feasible, however short the routes that an unconfirmed one offers.
const unconfirmedHandicap = lastHandicap / 2

// SetUnconfirmed names the friends who may have stolen their invitation. No leg starts at one.
// Nor does the router fall back on its own door, since traffic reaches that by any friend.
func (t *Sets) SetUnconfirmed(list []route.Friend) {
	var unconfirmed friends
	for _, f := range list {
		unconfirmed |= 1 << f
	}
	if unconfirmed == t.unconfirmed {
		return
	}
	t.unconfirmed = unconfirmed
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
