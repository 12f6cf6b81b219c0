package doorset

import (
	"slices"

	"lanternwick.org/wick/internal/core/route"
)

// An allowed friend's own routes may lead back through this router. A site's pages would then come back as anybody's
// traffic, and leave by a friend who is not allowed. To refuse just those flows would show whose they are. So the
// other friends' handicap grows until most of its routes go another way, and a friend who has no other is a dead end.

// onward counts the remembered doors of other routers that can be reached.
type onward struct {
	all   int
	back  int // the friend may send flows to them back, and out by a friend who is not allowed
	clear int // it has a route, and will not
	// yields says that it is the next hop to a door, by a route as long as only the last handicap makes one. It then gives way
	// to this router as this one does to it. Others avoid them both, so a guard behind it sends nothing back.
	yields bool
}

func (o onward) mostlyBack() bool { return 2*o.back > o.all }

func (t *Sets) onward(f route.Friend, unaided bool) (o onward) {
	var hops [8]route.Hop
	for _, d := range t.census.Known {
		r := t.d.Table.Route(d.Door, hops[:0])
		if len(r.Hops) == 0 && !r.Repairing {
			continue
		}
		o.all++
		o.yields = o.yields || slices.ContainsFunc(r.Hops, func(h route.Hop) bool { return h.Friend == f && h.Metric >= lastHandicap })
		if r.Repairing || !t.d.Table.Offers(f, d.Door) {
			continue
		}
		if out, back := t.d.Table.LeadsBack(f, d.Door, unaided); back && !t.allows(out) {
			o.back++
		} else {
			o.clear++
		}
	}
	return o
}

// DeadEnd reports whether an allowed friend carries no site, because it reaches the mesh only through this router.
func (t *Sets) DeadEnd(f route.Friend) bool { return t.deadEnds.has(f) && t.d.Flows.Linked(f) }

// reviewDeadEnds reports whether most routes of an allowed friend lead back. One with nearly no others is left at once.
// A verdict outlasts the repairs that a handicap brings about, in which routes are neither back nor clear.
func (t *Sets) reviewDeadEnds() (mostlyBack bool) {
	dead := t.deadEnds
	for _, f := range t.only {
		o := t.onward(f, false)
		mostlyBack = mostlyBack || o.mostlyBack()
		switch {
		case o.yields:
			dead &^= 1 << f
		case 4*o.back > 3*o.all, o.mostlyBack() && t.handicap == lastHandicap:
			if !dead.has(f) {
				t.d.Flows.Stalling(f) // sessions outlast their legs
			}
			dead |= 1 << f
		case o.clear >= o.back && 4*o.clear >= o.all:
			dead &^= 1 << f
		}
	}
	if dead != t.deadEnds {
		t.deadEnds = dead
		t.moveGuards()
	}
	return mostlyBack
}

// wouldLeadBack reports whether most routes of an allowed friend would lead back if the handicap ended.
func (t *Sets) wouldLeadBack() bool {
	return slices.ContainsFunc(t.only, func(f route.Friend) bool { return t.onward(f, true).mostlyBack() })
}
