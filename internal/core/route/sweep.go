package route

import (
	"time"
)

func (t *Table) scheduleSweep(now time.Duration) {
	if t.sweepAt == Never {
		t.sweepAt = t.onTick(now + sweepPeriod)
	}
}

// demerits is a decaying count of trouble.
type demerits uint8

func (d demerits) unsteady() bool { return d >= unsteadyAt }

func (t *Table) blame(now time.Duration, d *demerits, amount demerits) {
	*d = min(*d+amount, maxDemerits)
	t.scheduleSweep(now)
}

// forgive halves d, drops a small rest, and reports whether that makes it steady again.
func (t *Table) forgive(now time.Duration, d *demerits) bool {
	was := *d
	if *d = when(was/2 >= lossDemerit, was/2); *d > 0 {
		t.scheduleSweep(now)
	}
	return was.unsteady() && !d.unsteady()
}

// sweep does the slow housekeeping. It runs only while there is some.
func (t *Table) sweep(now time.Duration) {
	t.sweepAt = Never
	for _, l := range t.links {
		// A link that was forgiven between its flaps would draw all its routes back for the next.
		if l.demerits > 0 && now-l.downAt < sweepPeriod {
			t.scheduleSweep(now)
		} else if t.forgive(now, &l.demerits) {
			t.touchVia(now, l)
		}
		for s := range l.cells.len() {
			if t.forgive(now, &l.cells.at(s).demerits) {
				t.touch(now, s)
			}
		}
		t.retry(l)
	}
	t.dropLapsedDoors(now)
}

// retry takes up what was put off for lack of allowance, or lost by the disk.
func (t *Table) retry(l *link) {
	l.pulls.addAll(&l.unchecked)
	l.unchecked.clear()
	for s := range l.unprovable.all() {
		if l.cells.at(s).is(toldRoute) {
			l.mark(s, unhurried)
		}
	}
	l.unprovable.clear()
	for id := range when(t.damaged.len > 0, l.slots.len()) {
		if s := l.slotOf(uint32(id)); t.damaged.has(s) && l.cells.at(s).is(holds) {
			l.pulls.add(id)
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
		if discussed := t.stillDiscussed(s); discussed || !b.is(lapsing) {
			b.put(lapsing, !discussed)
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
		if c := l.cells.at(s); c.is(routed|toldRoute) || c.is(awaited) && !l.usable {
			return true
		}
	}
	return t.blocks.at(s).repair != notRepairing
}
