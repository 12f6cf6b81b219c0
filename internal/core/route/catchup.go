package route

import (
	"slices"
	"time"
)

// catchUp tracks whether we know what the mesh knows.
type catchUp struct {
	done, ever   bool
	firstDrained time.Duration // when we first held all that some friend had listed
	lastNews     time.Duration // the last name or token from any friend
	checkAt      time.Duration
}

// CaughtUp reports whether the table can be taken for the mesh's: some friend
// is up and we hold all it listed, and either it was caught up itself or
// nobody near us knows more.
func (t *Table) CaughtUp() bool { return t.catchUp.done }

func (t *Table) lostFriend() {
	if !slices.ContainsFunc(t.links, func(l *link) bool { return l.up }) {
		t.catchUp.done, t.catchUp.firstDrained = false, Never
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
			drained := l.heardListed && l.openBeforeListing == 0
			some, all, vouched = some || drained, all && drained, vouched || drained && l.friendCaughtUp
		}
	}
	if !some {
		return
	}
	c.firstDrained = min(c.firstDrained, now)
	at := c.firstDrained + catchUpLimit
	switch {
	case vouched:
		at = c.firstDrained + when(!all, catchUpGrace)
	case all:
		at = min(at, max(c.firstDrained, c.lastNews)+catchUpQuiet)
	}
	if now < at {
		c.checkAt = t.onTick(at)
		return
	}
	c.done, c.ever = true, true
	for _, l := range t.links {
		l.relist()
	}
}
