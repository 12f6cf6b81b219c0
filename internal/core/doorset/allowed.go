package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A leg starts only at a feasible friend, and the friends that the member allows may be feasible for no door that is
// free. The router then takes its other friends' routes for longer than they are, until an allowed one is. To start
// a leg at a friend who is not feasible would show where it starts, and it could come back and leave by another.
const (
	firstHandicap, lastHandicap = 16, 256
	handicapGrowth              = 4
	handicapGap                 = 4 * time.Second // for the repairs that a larger one brings about
)

// Restrict limits the friends that may be a guard's first hop. None means any.
func (t *Sets) Restrict(friends []route.Friend) {
	t.only, t.deadEnds = slices.Clone(friends), 0
	t.Guards.triedAt, t.Entries.triedAt = 0, 0
	t.Guards.remove(func(m *Member) bool {
		own := m.Door() == t.d.Self && !t.Guards.Local // any friend leads to that
		return (own || m.Via != leg.Anyone) && !t.allows(m.Via)
	})
	t.setHandicap(0)
	t.Review()
}

// Restriction returns what Restrict was given.
func (t *Sets) Restriction() []route.Friend { return t.only }

// allows reports whether Restrict lets a friend carry an owner's legs.
func (t *Sets) allows(f route.Friend) bool { return len(t.only) == 0 || slices.Contains(t.only, f) }

func (t *Sets) setHandicap(by int) {
	t.handicap, t.handicapAt, t.barredAt = by, t.d.Loop.Now(), 0
	for f := range route.Friend(route.MaxFriends) {
		sum := 0
		switch {
		case t.Unconfirmed(f):
			sum = by + unconfirmedHandicap
		case !t.allows(f):
			sum = by
		}
		if t.Shunned(f) {
			sum += shunHandicap
		}
		t.d.Table.SetHandicap(t.handicapAt, f, sum)
	}
}

// offered reports whether a friend who may carry an owner's legs has a route to another router's door.
func (t *Sets) offered(door claim.Address) bool {
	return door != t.d.Self && slices.ContainsFunc(t.only, func(f route.Friend) bool { return t.carries(f) && t.d.Table.Offers(f, door) })
}

// makeWay sees to it that an allowed friend leads to a guard, and on into the mesh, and returns when to look again.
// Only routes decide it, so neither load nor a site shows in the metrics.
func (t *Sets) makeWay() time.Duration {
	now := t.d.Loop.Now()
	if len(t.only) == 0 || t.Guards.Local {
		return sched.Never
	}
	back, barred := t.reviewDeadEnds(), t.barred()
	if !back && !barred {
		t.barredAt = 0
		return t.endHandicap()
	}
	if t.barredAt == 0 {
		t.barredAt = now
	}
	if due := max(t.barredAt+stayFor, t.handicapAt+handicapGap); now < due {
		return due
	}
	free := slices.ContainsFunc(t.census.Pool(), func(d route.Door) bool { return t.free(d.Address) })
	if lastResort := barred && (!free || t.handicap == lastHandicap); lastResort && t.census.OnlineFor(0) && t.giveUpEntry() {
		return now + drawGap
	}
	if t.handicap < lastHandicap {
		t.setHandicap(max(firstHandicap, handicapGrowth*t.handicap))
	}
	return now + handicapGap
}

// barred reports whether an allowed friend has a route, and yet leads to no guard and to no door that could be one.
func (t *Sets) barred() bool {
	var hops [8]route.Hop
	return !slices.ContainsFunc(t.Guards.members, func(m *Member) bool {
		return m.Door() != t.d.Self && slices.ContainsFunc(t.d.Table.Route(m.Door(), hops[:0]).Hops, func(h route.Hop) bool {
			return slices.Contains(t.Guards.starts(m), h.Friend)
		})
	}) && len(t.Guards.unused()) == 0 && slices.ContainsFunc(t.census.Pool(), func(d route.Door) bool { return t.offered(d.Address) })
}

// giveUpEntry makes a guard of an entry that lies behind an allowed friend. A reader can do with any other door.
func (t *Sets) giveUpEntry() bool {
	for _, d := range t.census.Pool() {
		entry := func(m *Member) bool { return m.Door() == d.Address }
		if i := slices.IndexFunc(t.only, func(f route.Friend) bool { return d.Behind(f) && t.carries(f) }); i >= 0 && slices.ContainsFunc(t.Entries.members, entry) {
			t.Entries.remove(entry)
			t.Guards.makeRoom()
			return t.Guards.draw([]route.Door{{Address: d.Address, Via: t.only[i]}})
		}
	}
	return false
}

// endHandicap does so once the guard in use has no need of it, and returns when to look again.
func (t *Sets) endHandicap() time.Duration {
	now := t.d.Loop.Now()
	switch usable := t.Guards.Usable(); {
	case t.handicap == 0:
	case now < t.handicapAt+leg.FaultMemory:
		return t.handicapAt + leg.FaultMemory
	case len(usable) > 0 && t.d.Table.FeasibleUnaided(usable[0].Via, usable[0].Door()) && !t.wouldLeadBack():
		t.setHandicap(0)
	default:
		return now + leg.FaultMemory
	}
	return sched.Never
}
