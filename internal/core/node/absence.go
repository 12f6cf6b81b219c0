package node

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/witness"
)

// The directory catches up by itself when all tunnels are down, or the router's clock shows a pause. This file notices the other two ways
// in which a router misses news. That keeps a replaced holder or a stale reader from going on for longer than the line needs.

const (
	// islandAfter is how long a router must have been in an island to catch up afterwards. A repair takes less.
	islandAfter = 5 * time.Second
	// leastLeap is how far a friend's time must leap to show that our clocks have stood still, apart from a drift of one part in driftParts.
	leastLeap, driftParts = 5 * time.Second, 1000
	// toldWithin is how long a friend who has to catch up first may take to tell the time.
	toldWithin = time.Minute
	// sameWithin is how far two measures of one pause may differ. Words have whole seconds.
	sameWithin = 3 * time.Second
	// leapsEvery bounds how often one friend's word makes the router catch up, if another friend has not borne it out.
	leapsEvery = 10 * time.Minute
)

// noteIsland follows each review of the census.
func (n *Node) noteIsland() {
	if n.checkRejoined(); !n.caughtUp || !n.census.InIsland() || n.census.Partial() {
		n.islandSince = 0
	} else if n.islandSince == 0 {
		n.islandSince = n.loop.Now()
	}
}

// checkRejoined begins a catch-up as soon as the routes are back, since the records come after them.
func (n *Node) checkRejoined() {
	if n.islandSince != 0 && n.loop.Now()-n.islandSince >= islandAfter && n.census.HasLeftIsland() {
		n.islandSince = 0
		n.directory.Rejoin()
		n.reviewAnswering()
	}
}

// MayHaveStood says that the wall clock has gained so much on the node's. It may only have been set, but the router catches up all the same.
// A pause below leastLeap is too short to matter to a friend who was off, so none is awaited.
func (n *Node) MayHaveStood(length time.Duration) {
	switch {
	case length < leastLeap && n.directory.CaughtUp():
		n.directory.Rejoin()
	case slices.ContainsFunc(n.friends, func(f friend) bool { return f.lead.leaptLately(n.loop.Now()) }):
		// The clock may have been put right after a pause that friends have shown already, so their next leap would be a new one.
		n.makeUpForPause(0)
	default:
		n.makeUpForPause(length)
	}
}

// makeUpForPause begins a catch-up. Each friend's next word may show a pause of this length, which is then the same one.
func (n *Node) makeUpForPause(length time.Duration) {
	n.directory.Resync()
	for i := range n.friends {
		l := &n.friends[i].lead
		l.excused, l.excusedUntil = length, n.loop.Now()+toldWithin
	}
}

// A lead has a friend's last word on the time, by which the next is judged.
type lead struct {
	last    witness.Telling
	leaptAt time.Duration // when it last made the router catch up
	// Until then, a leap of about this length in its next word is that of a pause which is already known.
	excused, excusedUntil time.Duration
	// dissents says that it was up at the last pause that a friend showed, and has shown no leap since.
	dissents bool
}

func (l *lead) leaptLately(now time.Duration) bool {
	return l.leaptAt != 0 && now-l.leaptAt < leapsEvery
}

// checkLeap takes a friend's word on the time. A friend sends one first whenever its tunnel comes up, or else once its witnesses have answered.
func (n *Node) checkLeap(l *lead, heard witness.Telling) {
	now := n.loop.Now()
	leap, age, known := heard.AheadOf(l.last)
	showsPause := known && leap > leastLeap+age/driftParts
	isKnown := now < l.excusedUntil && (leap-l.excused).Abs() <= sameWithin
	if showsPause && !isKnown && n.directory.CaughtUp() && !n.mayHaveLied(l) {
		l.leaptAt = now
		for i := range n.friends {
			n.friends[i].lead.dissents = n.friends[i].up
		}
		n.makeUpForPause(leap)
		n.reviewAnswering()
	}
	l.excusedUntil, l.dissents = 0, l.dissents && !showsPause
	if !known || leap > -leastLeap { // a friend that has been paused itself will leap back
		l.last = heard
	}
}

// mayHaveLied reports whether a friend has lately started a catch-up, for a pause that another friend has not shown.
// A true pause shows in the word of every friend who is up. The only one could keep the router dark without a lie.
func (n *Node) mayHaveLied(l *lead) bool {
	if !l.leaptLately(n.loop.Now()) {
		return false
	}
	for i := range n.friends {
		if f := &n.friends[i]; f.up && f.lead.dissents && &f.lead != l {
			return true
		}
	}
	return false
}

// forgetLeads follows a catch-up, which has made up for any pause that a friend who is down would yet show.
func (n *Node) forgetLeads() {
	for i := range n.friends {
		if f := &n.friends[i]; !f.up {
			f.lead.last = witness.Telling{}
		}
	}
}
