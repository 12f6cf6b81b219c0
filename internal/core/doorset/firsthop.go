package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// Each friend that ever carries an owner's sessions can name it. So while the first hop is there and only
// lacks a route, the guards wait this long for a repair, or for a new guard behind that friend.
const stayFor = 2500 * time.Millisecond

// staying reports whether the set's legs and sessions must keep to the first hop for now.
func (t *Set) staying() bool {
	first, _ := t.t.hops()
	if t.Role != leg.Guard || first == leg.Anyone || t.strandedAt != 0 && t.t.d.Loop.Now() >= t.strandedAt+stayFor {
		return false
	}
	// A router that is catching up may yet hear from that friend. One whose legs fail may be behind a dropper.
	gone := !t.t.d.Flows.Linked(first) && t.t.census.OnlineFor(0) || !t.t.carries(first)
	return !gone && slices.ContainsFunc(t.members, func(m *Member) bool { return m.Via == first }) &&
		!slices.ContainsFunc(t.members, func(m *Member) bool { return m.Via == first && m.Faulty() && t.strandedAt != 0 })
}

// stay draws another guard behind the first hop when none can be reached that way, and returns when to look again.
func (t *Set) stay() time.Duration {
	first, _ := t.t.hops()
	now, hope, served := t.t.d.Loop.Now(), false, false
	for _, m := range t.members {
		if m.Hopeful() && m.Via == first && slices.Contains(m.Starts(), first) {
			hope, served = true, served || m.Up()
		}
	}
	switch {
	case served:
		t.strandedAt, t.drewAt = 0, 0
	case t.strandedAt == 0:
		t.strandedAt = now
	}
	staying := t.staying()
	if staying != t.stayed {
		t.stayed = staying
		for _, m := range t.members {
			m.Wake()
		}
	}
	if !staying || served {
		return sched.Never
	}
	next := t.strandedAt + stayFor
	if due := max(t.strandedAt+drawGap/2, t.drewAt+drawGap); !hope && now < due {
		next = min(next, due)
	} else if !hope && t.t.census.Settled() {
		if doors := slices.DeleteFunc(t.behind(first), t.t.d.MayBeAFriends); len(doors) > 0 {
			t.makeRoom()
			t.draw(doors)
			t.drewAt = now
		}
	}
	return next
}

// unusual reports whether a new leg is for an outage: its guard is a reserve, or its way is not the usual one.
// That must not depend on the leg's length, which is what the padding hides.
func (t *Set) unusual(m *Member, r route.Route, options flow.Options) bool {
	if now := t.t.d.Loop.Now(); m.usual == 0 || r.Metric <= m.usual || now >= m.usualAt+leg.Absence {
		m.usual, m.usualAt = r.Metric, now
	}
	return t.place(m) != 0 || !slices.Contains(options.Via, m.Via) || leg.MuchShorter(m.usual, r.Metric)
}
