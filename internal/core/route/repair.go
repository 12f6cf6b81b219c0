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

func (b *block) repairAge(now time.Duration) time.Duration {
	return time.Duration(milliseconds(now)-b.repairBegan) * time.Millisecond
}

func (b *block) endRepairAt(age time.Duration) { b.repairWait = uint16(milliseconds(age)) }
func (b *block) repairEnd() time.Duration      { return time.Duration(b.repairWait) * time.Millisecond }

// patience is how long a repair passes over routes on offer. It doubles with
// each relapse: a dead route may be going round a cycle that is slower than that.
func (b *block) patience() time.Duration {
	return min(firstPatience<<b.relapses, maxPatience)
}

// lately reports whether a repair that began now would be a relapse.
func (b *block) lately(now time.Duration) bool {
	return b.repairBegan != 0 && b.repairAge(now) < relapsePeriod+2*b.patience()
}

// timeAnswer judges the mesh by a repair's first answer, which one slow friend
// among several cannot make late.
func (b *block) timeAnswer(now time.Duration) {
	if b.repair == awaitingAnswers && !b.is(answered) {
		b.set(answered | when(b.repairAge(now) > slowAnswer, sluggish))
	}
}

// suspicion counts the relapses. Where one hop takes most of the first patience,
// a relapse is no accident, and short doubts would not let a retraction catch up.
func (b *block) suspicion() uint8 {
	if b.relapses > 0 && b.is(sluggish) {
		return maxRelapses
	}
	return b.relapses
}

func (t *Table) beginRepair(now time.Duration, s slot) {
	b := t.blocks.at(s)
	b.unset(advertised | impatient | answered | sluggish)
	b.relapses = when(b.lately(now), min(b.relapses+1, maxRelapses))
	b.repair, b.parent, b.repairBegan = awaitingAnswers, nobody, milliseconds(now)
	b.endRepairAt(max(repairLimit, b.patience()))
	for _, l := range t.links {
		if c := l.cells.at(s); l.usable && c.is(asked) && c.is(friendRepairing) && c.metric < b.feasible {
			b.parent = int8(l.friend)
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
	b := t.blocks.at(s)
	near := b.proven + doubtAbove
	if b.suspicion() < doubtAfter || !b.lately(now) || t.best(s, near) != noRoute {
		return false
	}
	b.set(impatient)
	b.repair, b.repairBegan, b.feasible = doubting, milliseconds(now), min(b.feasible, near)
	b.endRepairAt(firstDoubt << (b.suspicion() - doubtAfter))
	t.repairing.add(s)
	t.scheduleRepair(now, b)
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
	b := t.blocks.at(s)
	if b.repair == doubting {
		// In a slow mesh, the next dead route must not profit from the wait for this one.
		over := b.repairDue(now) <= 0 || b.is(sluggish) && t.best(s, noRoute) == noRoute
		if !over {
			t.scheduleRepair(now, b)
		}
		return over
	}
	if parent := t.link(Friend(b.parent)); parent == nil || !parent.usable || !parent.cells.at(s).is(friendRepairing) {
		b.parent = nobody
	}
	allAnswered, onOffer := true, false
	for _, l := range t.links {
		if c := l.cells.at(s); !c.is(awaited) {
			onOffer = onOffer || l.preference(s, noRoute) != unusable
		} else if l.up && c.is(holds) && !c.is(mute) {
			allAnswered = false
		}
	}
	age := b.repairAge(now)
	if b.repair == awaitingAnswers && allAnswered {
		b.repair = awaitingRelease
		if b.parent == nobody {
			b.repair = lingering
			b.endRepairAt(min(b.repairEnd(), age+min(age, maxLingering)))
		}
	}
	b.put(impatient, age >= b.patience())
	if age >= b.repairEnd() || b.repair == awaitingRelease && b.parent == nobody || b.is(impatient) && onOffer {
		return true
	}
	t.scheduleRepair(now, b)
	return false
}

// repairDue returns how long it is until a timer of b's repair runs out.
func (b *block) repairDue(now time.Duration) time.Duration {
	due := b.repairEnd()
	if !b.is(impatient) {
		due = min(due, b.patience())
	}
	return due - b.repairAge(now)
}

func (t *Table) scheduleRepair(now time.Duration, b *block) {
	t.repairAt = min(t.repairAt, t.onTick(now+b.repairDue(now)-time.Millisecond))
}

func (t *Table) wakeRepairs(now time.Duration) {
	t.repairAt = Never
	for s := range t.repairing.all() {
		if b := t.blocks.at(s); b.repairDue(now) <= 0 {
			t.unsettled.add(s)
		} else {
			t.scheduleRepair(now, b)
		}
	}
}

// forgetDistance makes every friend feasible, except those that have not
// answered: their routes may lead back here. An answer repeats the route.
func (t *Table) forgetDistance(s slot) {
	b := t.blocks.at(s)
	b.feasible = noRoute
	for _, l := range t.links {
		c := l.cells.at(s)
		if !c.is(awaited) || !c.is(routed) {
			continue
		}
		c.unset(routed)
		if b.is(isDoor) { // the friend may not have known the door when we asked
			c.set(toAsk)
			l.mark(s, urgent)
		}
	}
}

// endRepair releases the friends that wait or may come to. A new route is
// urgent for all.
func (t *Table) endRepair(s slot, withRoute bool) {
	t.blocks.at(s).repair = notRepairing
	t.repairing.remove(s)
	for _, l := range t.links {
		if withRoute && t.transit || l.cells.at(s).is(waits|awaited) {
			l.mark(s, urgent)
		}
	}
}

// answer answers every ask that can be.
func (t *Table) answer(s slot) {
	b := t.blocks.at(s)
	for _, l := range t.links {
		if c := l.cells.at(s); c.is(asked) && (b.repair != awaitingAnswers || b.parent != int8(l.friend)) {
			c.unset(asked)
			c.set(toAnswer)
			l.mark(s, urgent)
		}
	}
}
