package session

import (
	"slices"
	"time"
)

// Late visitors go behind fresh ones, so a leg that fresh ones just fill would never come to them, however few they are.
// See journal/bugs/honest-split-takes-50s.md.
const (
	// A visitor is promised its answer within promised, and goes before all others once it has waited for dueAfter.
	dueAfter, promised = 12 * time.Second, 30 * time.Second
	// That holds while no more wait than have had their turn in this time. Beyond it, all would be made late and none saved.
	catchUpWithin = 20 * time.Second
	// One that is still unread after refuseAfter is told that the site is overloaded. An outage's backlog, which comes all at once, gets longer
	// unless others are being refused.
	refuseAfter, refuseBacklogAfter = promised - freshFor, 2 * promised
)

// overdue reports whether a visitor that has found no room is to be refused.
// One reader's page of pictures is not, since nothing overtakes it and its queue only shrinks, unless open connections keep asking.
func (p *pool) overdue(v *visitor) bool {
	now := p.loop.Now()
	if at, ever := p.crowdedAt[v.link.Block]; (!ever || now >= at+promised) && !p.order.overloaded(now) && now >= p.refusingUntil && !p.overshoot.lasts() {
		return false
	}
	if v.outwaited && now >= p.refusingUntil {
		return now >= v.queuedAt+refuseBacklogAfter
	}
	return now >= max(v.askedAt+refuseAfter, v.queuedAt+quiet)
}

// refuse sends an overdue visitor away. If it came fresh, the overload is a lasting one.
func (p *pool) refuse(v *visitor) {
	if !v.outwaited {
		p.refusingUntil = p.loop.Now() + promised
	}
	v.leave(recordFull, ErrOverloaded)
}

// owed reports whether a visitor awaits its first turn, and can still have that in time.
// The backlog of an outage is not owed: on a full leg, each of those would make another visitor late.
func (v *visitor) owed(now time.Duration) bool {
	return !v.begun && !v.outwaited && (v.pacer != nil || v.queued()) && now < v.askedAt+promised
}

// markDue finds the visitors that must go first to be in time.
func (p *pool) markDue() {
	now, owed := p.loop.Now(), 0
	recent, _ := slices.BinarySearch(p.turns, now-catchUpWithin)
	p.turns = p.turns[recent:]
	for _, v := range p.visitors {
		owed += last(v.owed(now))
	}
	for _, v := range p.visitors {
		v.due = owed <= len(p.turns) && v.owed(now) && now >= v.askedAt+dueAfter
	}
}
