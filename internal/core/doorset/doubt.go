package doorset

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

const (
	// Controls through a door go out controlGap apart. A page may stand in a queue between two pieces of its trickle, so those wait longer.
	controlGap, pageGap = time.Second, 4 * time.Second
	// A control that came back within quickTrip shows for QuickFor that the mesh is not slow.
	quickTrip = 1500 * time.Millisecond
	// QuickFor is how long Quick holds.
	QuickFor = 5 * time.Second
)

// Quick reports whether a control through one of the members has just shown that the mesh is not slow.
func (t *Set) Quick() bool { return t.lately(t.quickAt, QuickFor) }

func (t *Set) lately(at, within time.Duration) bool { return at != 0 && t.t.d.Loop.Now() < at+within }

// Doubt tests whether a member passes calls on, unless a control has come back quickly within trusted.
func (t *Set) Doubt(m *Member, trusted time.Duration) { t.DoubtPosts(m, trusted, nil) }

// DoubtPosts is Doubt with controls that post a record. A guard could otherwise know them by their times, and pass only those.
func (t *Set) DoubtPosts(m *Member, trusted time.Duration, record []byte) {
	if !t.lately(t.quickAt, trusted) {
		m.record = record
		t.t.inquire(doubted{t, m, false})
	}
}

// DoubtPages tests whether a member passes whole pages on, unless it has lately done so.
func (t *Set) DoubtPages(m *Member) {
	if !t.lately(m.pageAt, leg.MaxSilence) {
		t.t.inquire(doubted{t, m, true})
	}
}

// Acquit ends the test that Doubt began, since the member has brought an answer.
func (t *Set) Acquit(m *Member) { t.t.dismiss(doubted{t, m, false}) }

// FarDoor draws the door for a control through a member. That is neither the member's nor
// the router's own, unless doors are so few that this would show instead.
func (t *Sets) FarDoor(m *Member) claim.Address {
	for pool := t.census.Pool(); len(pool) > 0; {
		if door := pool[t.d.Draw(len(pool))].Address; len(pool) <= census.MinPool || door != m.Door() && door != t.d.Self {
			return door
		}
	}
	return claim.Address{}
}

// doubted is a member as a suspect.
type doubted struct {
	set   *Set
	m     *Member
	pages bool
}

func (s doubted) send() *control {
	c, errand, content := new(control), leg.AskReply, []byte(nil)
	switch {
	case s.pages:
		c.owed, errand = leg.PageSize, leg.AskEcho
	case s.m.record != nil:
		errand, content = leg.Post, s.m.record
	}
	c.Channel = s.m.Control(s.set.t.FarDoor(s.m), flow.Stray, errand, content)
	if c.Channel == nil {
		return nil
	}
	return c
}

func (s doubted) gap() time.Duration {
	if s.pages {
		return pageGap + 4*s.m.RoundTrip()
	}
	return max(controlGap, 4*s.m.RoundTrip())
}

// moot leaves a member whose leg has failed to that leg's own probes.
func (s doubted) moot(*inquiry) bool { return !s.m.Sound() || s.m.Door() == s.set.t.d.Self }

func (s doubted) vouched(then time.Duration) (bool, time.Duration) { return s.m.Vouches(then) }

func (s doubted) passed(took time.Duration) {
	switch now := s.set.t.d.Loop.Now(); {
	case s.pages:
		s.m.pageAt = now
	case took < quickTrip:
		s.set.quickAt = now
	}
}

// accuse tests the others too if the member is the one in use, so that its successor is known to be better.
func (s doubted) accuse() {
	if slices.Index(s.set.Usable(), s.m) == 0 && !s.pages {
		for _, m := range s.set.Members() {
			s.set.DoubtPosts(m, 0, s.m.record)
		}
	}
}

// convict counts a page against a door only if the door took it and cut it. Any reader can say that a page has stalled,
// and a crowd can make a guard refuse calls.
func (s doubted) convict(q *inquiry) {
	cut := slices.DeleteFunc(slices.Clone(q.sent), func(c *control) bool { return !c.answered })
	if !s.pages || len(cut) > len(q.sent)/2 {
		s.m.Convict()
		s.m.CutsPages = s.m.CutsPages || s.pages
	}
}
