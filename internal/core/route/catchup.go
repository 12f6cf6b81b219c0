package route

import (
	"slices"
	"time"
)

// catchUp tracks whether we know what the mesh knows.
type catchUp struct {
	done, ever  bool
	firstListed time.Duration // when some friend had first listed all its doors
	lastNews    time.Duration // the last new token from any friend
	checkAt     time.Duration
}

// CaughtUp reports whether the table can be taken for the mesh's: some friend
// is up and has listed its doors, and either it was caught up itself or
// nobody near us knows more.
func (t *Table) CaughtUp() bool { return t.catchUp.done }

func (t *Table) lostFriend() {
	if !slices.ContainsFunc(t.links, func(l *link) bool { return l.up }) {
		t.catchUp.done, t.catchUp.firstListed = false, Never
	}
}

// checkCaughtUp believes a caught-up friend, after giving the others a moment
// in case it lies. Where nobody is caught up, as when a whole mesh starts, it
// waits until friends have nothing new. No friend can hold it up for long.
func (t *Table) checkCaughtUp(now time.Duration) {
	c := &t.catchUp
	c.checkAt = Never
	if c.done {
		return
	}
	some, all, vouched := false, true, false
	for _, l := range t.links {
		if l.up {
			listed := l.heardListed
			some, all, vouched = some || listed, all && listed, vouched || listed && l.friendCaughtUp
		}
	}
	if !some {
		return
	}
	c.firstListed = min(c.firstListed, now)
	at := c.firstListed + sweepPeriod
	switch {
	case vouched:
		at = c.firstListed + when(!all, catchUpGrace)
	case all:
		at = min(at, max(c.firstListed, c.lastNews)+catchUpGrace)
	}
	if now < at {
		c.checkAt = t.onTick(at)
		return
	}
	c.done, c.ever = true, true
	for _, l := range t.links {
		l.toList = true
	}
}
