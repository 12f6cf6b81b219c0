package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// WideMbit is what each router on a wide leg has.
	WideMbit = 20
	// A search tries so many doors, the first few of them behind the present first hop, since each new first hop can name the router.
	mostTrials, trialsBehindFirst = 24, 4
	// A door on trial has this long to answer.
	trialTime = 3 * time.Second
	// The next search is no sooner than this after one has ended, so a router that understates a width cannot keep its guest moving.
	searchGap = leg.Absence
)

// search is a look for a guard with a wide leg. Doors on trial are given no tether, and so learn no block. See journal/wide-leg.md.
type search struct {
	wanted    bool
	notBefore time.Duration
	tried     []claim.Address
	onTrial   *Member
	until     time.Duration
}

// WantWideLeg says whether the first guard is to be replaced if its leg is narrow. One that was found stays either way.
func (t *Sets) WantWideLeg(wanted bool) {
	if s := &t.Guards.search; s.wanted != wanted {
		s.wanted = wanted
		t.Review()
	}
}

// LegMbit returns the narrowest uplink beyond this router on the leg that is in use, up to flow.WideEnough, or 0.
func (t *Set) LegMbit() int {
	if usable := t.Usable(); len(usable) > 0 {
		return usable[0].WidthBeyond()
	}
	return 0
}

// widen takes the next step of a search, and returns when to look again. Only uplinks count, and never load.
func (t *Set) widen() time.Duration {
	s, now := &t.search, t.t.d.Loop.Now()
	if m := s.onTrial; m != nil {
		if !m.Up() && now < s.until && slices.Contains(t.members, m) {
			return s.until
		}
		s.onTrial = nil
		if !t.isWide(m) || !s.wanted {
			t.remove(func(other *Member) bool { return other == m })
		}
	}
	members := t.Members()
	switch {
	case !s.wanted || len(members) == 0 || !members[0].Sound() || t.isWide(members[0]) || !t.t.census.Settled():
		return sched.Never
	case now < s.notBefore:
		return s.notBefore
	}
	if i := slices.IndexFunc(members, t.isWide); i >= 0 {
		wide := members[i]
		t.members = slices.Insert(slices.Delete(t.members, i, i+1), 0, wide)
		t.t.stored()
	} else if t.tryAnother() {
		return s.until
	}
	s.tried, s.notBefore = nil, now+searchGap
	return now
}

func (t *Set) isWide(m *Member) bool {
	return m.Sound() && m.WidthBeyond() >= WideMbit && !m.scout && m.Door() != t.t.d.Self && slices.Contains(m.Starts(), m.Via)
}

// tryAnother reports whether it has put a door on trial.
func (t *Set) tryAnother() bool {
	s := &t.search
	first, _ := t.t.hops()
	untried := func(behind bool) []route.Door {
		doors := t.choice(func(d route.Door) bool { return !slices.Contains(s.tried, d.Address) && (!behind || d.Via == first) })
		return slices.DeleteFunc(doors, t.t.d.MayBeAFriends)
	}
	doors := untried(len(s.tried) < trialsBehindFirst)
	if len(doors) == 0 {
		doors = untried(false)
	}
	if len(s.tried) == mostTrials || len(doors) == 0 {
		return false
	}
	t.makeRoom()
	t.draw(doors)
	s.onTrial, s.until = t.members[len(t.members)-1], t.t.d.Loop.Now()+trialTime
	s.tried = append(s.tried, s.onTrial.Door())
	return true
}
