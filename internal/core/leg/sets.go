package leg

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// routesGap gathers a friend's routing messages before they are looked at.
const routesGap = 100 * time.Millisecond

// DoorSets keeps a router's guards and entries. Every friend that ever carries a
// router's own sessions can name it, so both sets lie behind the same friend,
// and in an outage behind the same other one. Every router has both, owner or not.
type DoorSets struct {
	Guards, Entries DoorSet
	// OnUsable is called when a set that had no usable member has one.
	OnUsable func()
	// OnParts is called when Serves may answer otherwise, which only an end of transit brings about.
	OnParts func()

	d      *Dialer
	census *census.Census
	secret [32]byte
	stored func() // the choices have changed
	only   []route.Friend
	task   sched.Task

	// The other friends' handicap, when it was set, and since when it has been too small; see makeWay.
	handicap             int
	handicapAt, barredAt time.Duration
	parts                parts
	deadEnds             friends
}

// NewDoorSets starts legs to the stored choices, and draws the others in time.
func NewDoorSets(d *Dialer, c *census.Census, secret [32]byte, guards, entries DoorSetConfig, stored func()) *DoorSets {
	t := &DoorSets{Guards: DoorSet{DoorSetConfig: guards}, Entries: DoorSet{DoorSetConfig: entries}, d: d, census: c, secret: secret, stored: stored}
	t.task.Run = t.run
	for _, set := range t.both() {
		set.t, set.OnChange = t, func() {}
		if set.Local {
			set.Choices = []Choice{{Door: d.Self, Via: Anyone}}
		}
		for _, choice := range set.Choices {
			set.add(choice)
		}
	}
	return t
}

func (t *DoorSets) both() [2]*DoorSet { return [2]*DoorSet{&t.Guards, &t.Entries} }

// Review says that the census has changed.
func (t *DoorSets) Review() { t.d.Loop.Wake(&t.task) }

// Heard says that a friend's routes have changed. Unless that changes a best next hop, nothing else tells of it.
func (t *DoorSets) Heard() {
	if len(t.only) > 0 || !t.d.Table.Transit() {
		t.d.Loop.By(&t.task, t.d.Loop.Now()+routesGap)
	}
}

// free reports whether a door is another router's, and in neither set.
func (t *DoorSets) free(door claim.Address) bool {
	has := func(m *Member) bool { return m.door == door }
	return door != t.d.Self && !slices.ContainsFunc(t.Guards.members, has) && !slices.ContainsFunc(t.Entries.members, has)
}

// carries reports whether a guard's leg may start at a friend now.
func (t *DoorSets) carries(f route.Friend) bool {
	return t.allows(f) && !(t.parts.cut | t.deadEnds).has(f)
}

// hops returns the router's first and second hop.
func (t *DoorSets) hops() (first, second route.Friend) {
	first, second = Anyone, Anyone
	for _, m := range slices.Concat(t.Guards.members, t.Entries.members) {
		if first == Anyone {
			first = m.Via
		} else if second == Anyone && m.Via != first {
			second = m.Via
		}
	}
	return first, second
}

func (t *DoorSets) run() {
	next := sched.Never
	if t.census.OnlineFor(0) {
		next = min(t.reviewParts(), t.makeWay())
		// In turns, so that a small mesh's few doors are shared out.
		for drew := t.census.Settled(); drew; {
			guard, entry := t.Guards.fill(), t.Entries.fill()
			drew = guard || entry
		}
		for _, set := range t.both() {
			set.prune()
			next = min(next, set.stay(), set.rescue())
			set.sort()
			next = min(next, set.choose(), set.compare())
		}
	} else {
		for _, set := range t.both() {
			set.drawAt, set.strandedAt = 0, 0 // time offline says nothing against any door or friend
		}
		t.barredAt, t.parts.since = 0, 0
	}
	t.d.Loop.At(&t.task, next)
	for _, set := range t.both() {
		set.OnChange()
		usable := len(set.Usable()) > 0
		if usable && !set.usable {
			t.OnUsable()
		}
		set.usable = usable
	}
}
