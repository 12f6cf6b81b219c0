package route

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Half of all doors are wide: the routes to them go round narrow routers. Owners draw their guards among those, since
// one leg carries all of a site's answers. All other traffic heads for the plain doors, so that narrow lines still do
// their share. Each door has one route and one metric either way. See journal/wide-doors.md.
const (
	// WideMbit is the least uplink of a router that is not narrow.
	WideMbit = 20
	// NarrowCost is what a narrow router adds to each metric that it passes on for a wide door.
	NarrowCost = 24
)

// Wide reports whether a door is wide. The address's first bytes order doors for other purposes, so its last decides.
func Wide(door claim.Address) bool { return door[len(door)-1]&1 != 0 }

// Narrow reports whether an uplink is narrow. One of 0 is unknown, and is not.
func Narrow(uplinkKbit int) bool { return uplinkKbit > 0 && uplinkKbit < WideMbit*1000 }

// SetUplink tells the table this router's uplink, or 0 if that is unknown.
func (t *Table) SetUplink(now time.Duration, kbit int) {
	if t.narrow != Narrow(kbit) {
		t.narrow = !t.narrow
		for _, l := range t.links {
			t.touchVia(now, l)
		}
	}
}

// passedOn returns the metric that friends are told for a route of this length.
func (t *Table) passedOn(s slot, length metric) metric {
	if d := t.doors.at(s); t.narrow && length != noRoute && Wide(d.address) && !d.is(local) {
		return min(length+NarrowCost, max(length, claim.MaxMetric))
	}
	return length
}
