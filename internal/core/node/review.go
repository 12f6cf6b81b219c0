package node

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// reviewEvery is how often choices are looked at again while routes change, and
// how long changes of the stored state are gathered.
const reviewEvery = 250 * time.Millisecond

type doorsSeen struct {
	online, settled, partial, transit bool
	routed, known, repairing          int
}

func (n *Node) routeChanged(a claim.Address) {
	n.flows.Changed(a)
	n.dialer.Changed(a)
	n.reviewSoon()
}

func (n *Node) routeReviewed(a claim.Address) { n.dialer.Reviewed(a) }

func (n *Node) recordChanged(block claim.Address) {
	n.owner.RecordChanged(block)
	n.sessions.Retry(block)
	n.learned(block)
}

func (n *Node) reviewSoon() { n.loop.By(&n.reviewing, n.loop.Now().Truncate(reviewEvery)+reviewEvery) }

func (n *Node) saveSoon() { n.loop.By(&n.saving, n.loop.Now()+reviewEvery) }

// review has each part look at the doors again.
func (n *Node) review() {
	n.census.NoteTime(n.clock.Own(), n.dialer.Self)
	next := n.census.Review(n.caughtUp)
	n.noteIsland()
	n.door.Need(n.owner.NamesOwnDoor())
	doorAt := n.door.Review()
	n.sets.Review()
	n.clock.Review()
	stats := n.table.Stats()
	if seen := (doorsSeen{n.caughtUp, n.census.Settled(), n.census.Partial(), n.table.Transit(), stats.Doors, len(n.census.Known), stats.Repairing}); seen != n.blocksSaw {
		n.blocksSaw = seen
		n.owner.Review()
	}
	n.owner.ServeEarlyVisits()
	if cutOff := n.census.CutOff(); cutOff != n.wasCutOff {
		if n.wasCutOff = cutOff; !cutOff {
			n.sessions.Rejoined()
		}
	}
	n.loop.At(&n.reviewing, sched.Never)
	for _, at := range []time.Duration{next, doorAt} {
		if at <= n.loop.Now() {
			n.reviewSoon()
		} else {
			n.loop.By(&n.reviewing, at)
		}
	}
}
