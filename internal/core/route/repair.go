package route

import "time"

// A router without a feasible friend must forget its feasible distance before
// it can take a longer route. That is safe once each friend has answered its
// retraction or is refused (see Admits). All the waiting here only keeps it from
// taking a route that is about to be retracted too.
type repairPhase uint8

const (
	notRepairing    repairPhase = iota
	awaitingAnswers             // the parent, if there is one, is not answered yet
	awaitingRelease             // all have answered, and so have we
	lingering                   // all have answered, and the repair began here
	doubting                    // the repair is over, but the route on offer may be a dead one; see doubt
)

const nobody = -1

func milliseconds(d time.Duration) uint32 { return uint32(d / time.Millisecond) }

func (d *door) repairAge(now time.Duration) time.Duration {
	return time.Duration(milliseconds(now)-d.repairBegan) * time.Millisecond
}

func (d *door) endRepairAt(age time.Duration) { d.repairWait = uint16(milliseconds(age)) }
func (d *door) repairEnd() time.Duration      { return time.Duration(d.repairWait) * time.Millisecond }

// patience is how long a repair passes over routes on offer. It doubles with
// each relapse: a dead route may be going round a cycle that is slower than that.
func (d *door) patience() time.Duration {
	return min(firstPatience<<d.relapses, maxPatience)
}

// lately reports whether a repair that began now would be a relapse.
func (d *door) lately(now time.Duration) bool {
	return d.repairBegan != 0 && d.repairAge(now) < relapsePeriod+2*d.patience()
}

// timeAnswer judges the mesh by a repair's first answer, which one slow friend
// among several cannot make late.
func (d *door) timeAnswer(now time.Duration) {
	if d.repair == awaitingAnswers && !d.is(answered) {
		d.set(answered | when(d.repairAge(now) > slowAnswer, sluggish))
	}
}

// suspicion counts the relapses. Where one hop takes most of the first patience,
// a relapse is no accident, and short doubts would not let a retraction catch up.
func (d *door) suspicion() uint8 {
	if d.relapses > 0 && d.is(sluggish) {
		return maxRelapses
	}
	return d.relapses
}

func (t *Table) beginRepair(now time.Duration, s slot) {
	d := t.doors.at(s)
	d.unset(advertised | impatient | answered | sluggish)
	d.relapses = when(d.lately(now), min(d.relapses+1, maxRelapses))
	d.repair, d.parent, d.repairBegan = awaitingAnswers, nobody, milliseconds(now)
	d.endRepairAt(max(repairLimit, d.patience()))
	for _, l := range t.links {
		if c := l.cells.at(s); l.usable && c.is(asked) && c.is(friendRepairing) && c.metric < d.feasible {
			d.parent = int8(l.friend)
			break
		}
	}
	t.retract(s)
	t.repairing.add(s)
	t.stats.Repairs++
}

// doubt holds back a longer route that may be a dead one, and reports whether it
// did. Where retractions are slow, repairs end too soon, and a dead route goes
// round for ever ahead of its retraction. Routers that it has fooled twice
// delay it, so the retraction catches up. It is always longer than the real one
// was, so a route that has merely come back does not wait.
func (t *Table) doubt(now time.Duration, s slot) bool {
	d := t.doors.at(s)
	near := d.proven + doubtAbove
	if best, _ := t.best(s, near); d.suspicion() < doubtAfter || !d.lately(now) || best != noRoute {
		return false
	}
	d.set(impatient)
	d.repair, d.repairBegan, d.feasible = doubting, milliseconds(now), min(d.feasible, near)
	d.endRepairAt(firstDoubt << (d.suspicion() - doubtAfter))
	t.repairing.add(s)
	t.scheduleRepair(now, d)
	return true
}

// retract takes back our route from the friends that have it.
func (t *Table) retract(s slot) {
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(toldRoute) {
			if !c.is(toAsk) {
				c.rounds += 1 << 4
			}
			c.put(mute, c.is(awaited))
			c.set(toAsk | awaited)
			l.mark(s, urgent)
		}
	}
}

// repairIsOver moves the repair on, and reports whether it is time to forget
// the feasible distance.
func (t *Table) repairIsOver(now time.Duration, s slot) bool {
	d := t.doors.at(s)
	if d.repair == doubting {
		// In a slow mesh, the next dead route must not profit from the wait for this one.
		best, _ := t.best(s, noRoute)
		over := d.repairDue(now) <= 0 || d.is(sluggish) && best == noRoute
		if !over {
			t.scheduleRepair(now, d)
		}
		return over
	}
	if parent := t.link(Friend(d.parent)); parent == nil || !parent.usable || !parent.cells.at(s).is(friendRepairing) {
		d.parent = nobody
	}
	allAnswered, onOffer := true, false
	for _, l := range t.links {
		if c := l.cells.at(s); !c.is(awaited) {
			onOffer = onOffer || l.preference(s, noRoute) != unusable
		} else if l.up && c.is(holds) && !c.is(mute) {
			allAnswered = false
		}
	}
	age := d.repairAge(now)
	if d.repair == awaitingAnswers && allAnswered {
		d.repair = awaitingRelease
		if d.parent == nobody {
			d.repair = lingering
			d.endRepairAt(min(d.repairEnd(), age+min(age, maxLingering)))
		}
	}
	d.put(impatient, age >= d.patience())
	if age >= d.repairEnd() || d.repair == awaitingRelease && d.parent == nobody || d.is(impatient) && onOffer {
		return true
	}
	t.scheduleRepair(now, d)
	return false
}

// repairDue returns how long it is until a timer of d's repair runs out.
func (d *door) repairDue(now time.Duration) time.Duration {
	due := d.repairEnd()
	if !d.is(impatient) {
		due = min(due, d.patience())
	}
	return due - d.repairAge(now)
}

func (t *Table) scheduleRepair(now time.Duration, d *door) {
	t.repairAt = min(t.repairAt, t.onTick(now+d.repairDue(now)-time.Millisecond))
}

func (t *Table) wakeRepairs(now time.Duration) {
	t.repairAt = Never
	for s := range t.repairing.all() {
		if d := t.doors.at(s); d.repairDue(now) <= 0 {
			t.unsettled.add(s)
		} else {
			t.scheduleRepair(now, d)
		}
	}
}

// forgetDistance makes every friend feasible, except those that have not
// answered: their routes may lead back here. An answer repeats the route.
func (t *Table) forgetDistance(s slot) {
	d := t.doors.at(s)
	d.feasible = noRoute
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(awaited) {
			c.unset(routed)
		}
	}
}

// endRepair releases the friends that wait or may come to. A new route is
// urgent for all.
func (t *Table) endRepair(s slot, withRoute bool) {
	t.doors.at(s).repair = notRepairing
	t.repairing.remove(s)
	for _, l := range t.links {
		if withRoute && t.transit || l.cells.at(s).is(waits|awaited) {
			l.mark(s, urgent)
		}
	}
}

// answer answers every ask that can be. It also ends the route of a door that
// this one has replaced.
func (t *Table) answer(s slot) {
	d := t.doors.at(s)
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(asked) && (d.repair != awaitingAnswers || d.parent != int8(l.friend)) {
			c.unset(asked)
			c.set(toAnswer)
			l.mark(s, urgent)
		} else if c.is(replaced) {
			l.mark(s, urgent)
		}
	}
}
