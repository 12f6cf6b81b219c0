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
	// An answer that its program has written goes first after this long in any case.
	buriedAfter = 20 * time.Second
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
	if !v.cameLate {
		p.refusingUntil = p.loop.Now() + promised
	}
	v.leave(recordFull, ErrOverloaded)
}

// cannotReturnInTime reports whether a visitor that loses its place would hear nothing more by the promised time, since its reader first pauses.
func (v *visitor) cannotReturnInTime() bool {
	return v.queued() && !v.outwaited && v.m.Loop.Now() >= v.askedAt+promised/2
}

// owed reports whether a visitor awaits its first turn, and can still have that in time.
// The backlog of an outage is not owed: on a full leg, each of those would make another visitor late.
func (v *visitor) owed(now time.Duration) bool {
	return !v.begun && !v.outwaited && (v.pacer != nil || v.queued()) && now < v.askedAt+promised
}

// markDue finds the visitors that must go first to be in time. That makes all others wait about as long, for as long as the leg has no
// room to spare. So it is not done for the remains of an overload, nor for the last comers of an outage whose backlog is too long to save.
// But while nobody new comes, the oldest go first in any case, which saves the most.
func (p *pool) markDue() {
	now, owed, outwaited, calm := p.loop.Now(), 0, 0, true
	recent, _ := slices.BinarySearch(p.turns, now-catchUpWithin)
	p.turns = p.turns[recent:]
	for _, v := range p.visitors {
		owed += last(v.owed(now))
		outwaited += last(v.outwaited && v.queued())
		calm = calm && now >= v.askedAt+lateAfter
	}
	p.calm = calm
	savesFresh := owed <= len(p.turns) && now >= p.refusingUntil
	savesLate := savesFresh && owed+outwaited <= len(p.turns)
	for _, v := range p.visitors {
		saved := calm || savesLate || savesFresh && !v.cameLate
		v.due = saved && v.owed(now) && now >= v.askedAt+dueAfter || v.buried(now)
	}
}

// buried reports whether fresher answers have long kept a visitor's from beginning. Its program has had the request, so it cannot be refused.
func (v *visitor) buried(now time.Duration) bool {
	from := v.askedAt
	if v.outwaited {
		from = v.since
	}
	return !v.begun && v.pacer != nil && now >= from+buriedAfter
}
