package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A door that was drawn when the mesh was this many times smaller is drawn again.
	outgrownBy = 4
	// Every router sees a heal at one moment, and a change that followed it would show which side an owner was on.
	// So the growth must last for a random time, between renewAfter and three times that.
	renewAfter = 2 * time.Hour
	// A new router's table may only have paused in filling. For so long after its first draw, it simply starts again.
	provisionalFor = time.Minute
)

func (t *Set) outgrown(m *Member) bool {
	c := t.t.census
	return c.Settled() && c.Doors() > outgrownBy*max(m.pool, census.MinPool)
}

// renew replaces the members that the mesh has outgrown for long enough, and returns when to look again.
func (t *Set) renew() time.Duration {
	now, next := t.t.d.Loop.Now(), sched.Never
	if !t.t.census.Settled() {
		return next
	}
	for _, m := range t.members {
		switch {
		case !t.outgrown(m) || t.place(m) == 2 || m.Via == leg.Anyone:
			m.renewAt = 0
			continue
		case m.renewAt == 0:
			m.renewAt = now + renewAfter + time.Duration(t.t.d.Draw(int(2*renewAfter/time.Millisecond)))*time.Millisecond
		}
		if now < m.renewAt {
			next = min(next, m.renewAt)
			continue
		}
		changed := t.replace(m)
		if changed {
			return now
		}
	}
	return next
}

// replace draws a successor behind the same friend, or gives it the member's place once its leg works.
// The member is then a needless one, which prune lets go. It reports whether it did either.
func (t *Set) replace(m *Member) bool {
	succeeds := func(s *Member) bool { return s.Via == m.Via && t.place(s) == 2 && !s.scout && !t.outgrown(s) }
	if i := slices.IndexFunc(t.members, func(s *Member) bool { return succeeds(s) && s.Sound() }); i >= 0 {
		at := slices.Index(t.members, m)
		t.members[at], t.members[i] = t.members[i], m
		t.t.stored()
		return true
	}
	return len(t.members) < MaxMembers && !slices.ContainsFunc(t.members, succeeds) && t.draw(t.behind(m.Via))
}
