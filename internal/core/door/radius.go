package door

import (
	"time"

	"lanternwick.org/wick/internal/core/leg"
)

// A door's radius reaches this part of the way through its own pool, and past leastWithin doors.
const (
	radiusPart  = 0.3
	leastWithin = 9
)

// radii are the round trips that the door's guests pad their legs to. They
// depend on the door alone, so padding tells nothing of a guest.
type radii struct {
	of    [leg.Entry + 1]time.Duration
	doors int           // when they were measured; 0 if they never were
	since time.Duration // when they first were
	next  time.Duration
}

func (d *Door) radius(role leg.Role) time.Duration {
	if role == leg.Herald || role > leg.Entry {
		return 0
	}
	if d.radii.doors == 0 {
		d.radii.since = d.loop.Now()
		d.remeasure()
	}
	return d.radii.of[role]
}

// measure keeps the radii true. Guests arrive while routes are still finding
// their best ways, so it looks often at first, and then ever more rarely.
func (d *Door) measure() {
	r, doors := &d.radii, d.Census.Doors()
	if r.doors > 0 && d.Census.Settled() && (d.loop.Now() >= r.next || doors > r.doors*5/4) {
		d.remeasure()
	}
}

func (d *Door) remeasure() {
	r, now := &d.radii, d.loop.Now()
	r.doors, r.next = max(d.Census.Doors(), 1), now+min((now-r.since)/4, maxHoldDown)
	for _, role := range []leg.Role{leg.Guard, leg.Entry} {
		near := d.Census.Near(d.Pools[role])
		if len(near) == 0 {
			continue
		}
		edge := near[min(max(int(float64(len(near))*radiusPart), leastWithin), len(near)-1)]
		if radius := time.Duration(edge.Distance) * leg.MetricUnit; radius != r.of[role] {
			r.of[role] = radius
			d.host.Announce(role, radius)
		}
	}
}
