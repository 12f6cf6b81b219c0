package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A leg starts only at a feasible friend, and one that offers the best route to everything leaves no other feasible.
// If it passes no control on, it is shunned: its routes count as shunHandicap longer, and so serve only where no others do.
// That is less than a handicap can be, so a member's choice of friends has the last word.
const shunHandicap = lastHandicap / 2

// standing is what inquiries have found of a friend.
type standing struct {
	trustedUntil, shunnedUntil time.Duration
	shunned                    bool
	convictions                int // in a row
}

// Shunned reports whether a friend has been found to drop all that it should pass on.
func (t *Sets) Shunned(f route.Friend) bool { return t.standings[f].shunned }

// reviewFriends doubts those at which legs fall silent, and returns when a shun ends.
func (t *Sets) reviewFriends() time.Duration {
	now, next := t.d.Loop.Now(), sched.Never
	for _, set := range t.both() {
		for _, m := range set.members {
			for _, f := range m.Starts() {
				if s := &t.standings[f]; (m.Late() || m.Faulty() && !m.Up()) && !s.shunned && now >= s.trustedUntil {
					s.trustedUntil = now + leg.MaxSilence/4
					t.inquire(firstHop{t, f})
				}
			}
		}
	}
	for f := range t.standings {
		switch s := &t.standings[f]; {
		case now < s.shunnedUntil:
			next = min(next, s.shunnedUntil)
		case s.shunned:
			s.shunned = false
			t.setHandicap(t.handicap)
		}
	}
	return next
}

// firstHop is a friend as a suspect.
type firstHop struct {
	t *Sets
	f route.Friend
}

// send needs many doors behind the friend, or a few that swallow controls could have it shunned.
func (s firstHop) send() *control {
	doors := slices.DeleteFunc(slices.Clone(s.t.census.Pool()), func(d route.Door) bool { return !d.Behind(s.f) })
	if len(doors) < lastControls {
		return nil
	}
	c := s.t.d.ControlVia(s.f, doors[s.t.d.Draw(len(doors))].Address)
	if c == nil {
		return nil
	}
	return &control{Channel: c}
}

// gap is long, since nothing else shows how slow the way beyond a friend may be.
func (firstHop) gap() time.Duration { return 5 * time.Second }

// moot holds if a door has been heard through the friend after all, or there is no other friend to turn to.
func (s firstHop) moot(q *inquiry) bool {
	heard := func(m *Member) bool { return slices.Contains(m.Starts(), s.f) && m.HeardAt() > q.since }
	if slices.ContainsFunc(s.t.Guards.members, heard) || slices.ContainsFunc(s.t.Entries.members, heard) {
		return true
	}
	for f := range route.Friend(route.MaxFriends) {
		if f != s.f && s.t.d.Flows.Linked(f) && !s.t.Shunned(f) && !s.t.Unconfirmed(f) {
			return false
		}
	}
	return true
}

func (s firstHop) vouched(then time.Duration) (bool, time.Duration) {
	if due := max(then, s.t.d.BacklogEnds(s.f)) + s.t.d.FullLinkDelay(s.f); s.t.d.Loop.Now() < due {
		return false, due
	}
	return true, sched.Never
}

func (s firstHop) passed(time.Duration) { s.t.standings[s.f].convictions = 0 }

func (firstHop) accuse() {}

func (s firstHop) convict(*inquiry) {
	t, standing := s.t, &s.t.standings[s.f]
	standing.shunned, standing.shunnedUntil = true, t.d.Loop.Now()+sched.Doubled(leg.FaultMemory, standing.convictions, leg.Absence)
	standing.convictions++
	t.setHandicap(t.handicap)
	for _, set := range t.both() {
		set.triedAt, set.drawAt = 0, min(set.drawAt, t.d.Loop.Now()+handicapGap)
	}
	t.Review()
}
