package route

import (
	"time"
)

func (t *Table) scheduleSweep(now time.Duration) {
	if t.sweepAt == Never {
		t.sweepAt = t.onTick(now + sweepPeriod)
	}
}

func (t *Table) countFlap(now time.Duration, flaps *uint8) {
	// The cap keeps the penalty from outlasting the flapping by more than two sweeps.
	*flaps = min(*flaps+1, 4*unsteadyLinkFlaps-1)
	t.scheduleSweep(now)
}

// sweep does the slow housekeeping. It runs only while there is some.
func (t *Table) sweep(now time.Duration) {
	t.sweepAt = Never
	for _, l := range t.links {
		t.forgiveFlaps(now, l)
		l.pulls.addAll(&l.unproved)
		l.unproved.clear()
	}
	t.dropLapsedDoors(now)
}

func (t *Table) forgiveFlaps(now time.Duration, l *link) {
	forgive := func(flaps *uint8, limit uint8) (steadyAgain bool) {
		was := *flaps
		if *flaps /= 2; *flaps > 0 {
			t.scheduleSweep(now)
		}
		return was >= limit && *flaps < limit
	}
	if forgive(&l.flaps, unsteadyLinkFlaps) {
		t.touchVia(now, l)
	}
	for s := range l.cells.len() {
		if c := l.cells.at(s); c.flaps > 0 && forgive(&c.flaps, unsteadyRouteFlaps) {
			t.touch(now, s)
		}
	}
}

// dropLapsedDoors frees the doors that have had no route since the last sweep.
func (t *Table) dropLapsedDoors(now time.Duration) {
	before := len(t.doors)
	for s := range t.blocks.len() {
		b := t.blocks.at(s)
		if !b.is(isDoor) || b.is(reportedRouted) {
			continue
		}
		if !b.is(lapsing) || t.stillDiscussed(s) {
			b.set(lapsing)
			t.scheduleSweep(now)
			continue
		}
		notify(t.config.Changed, b.address)
		*b = block{}
		delete(t.doors, s)
		t.unsettled.remove(s)
		t.free = append(t.free, s)
		for _, l := range t.links {
			*l.cells.at(s) = cell{}
		}
	}
	if len(t.doors) == before {
		return
	}
	t.index = newIndex(t.blocks)
	for _, l := range t.links {
		for id := range l.slots.len() {
			if entry := l.slots.at(id); *entry != 0 && !t.blocks.at(*entry-1).is(used) {
				*entry = 0
			}
		}
	}
}

// stillDiscussed reports whether some friend may refer to slot s without its
// name, or is owed word of it. A friend that is down may yet resume.
func (t *Table) stillDiscussed(s slot) bool {
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(routed|toldRoute) || c.is(awaited) && c.is(holds) {
			return true
		}
	}
	return t.blocks.at(s).repair != notRepairing
}
