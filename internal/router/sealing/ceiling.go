package sealing

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
)

// A page has a ceiling: a Unix time that is no earlier than any early data that the router takes before its next page.
// Friends give it back as a floor, which neither an old disk nor wrong clocks can lower. See journal/early-data.md.

// ceilingLead outlasts several pages, so that the friend with the very last one need not be up.
const ceilingLead = 40 * time.Second

// bounds are the timestamps that a hello's early data may have. Run changes them under the lock.
type bounds struct {
	floor, ceiling int64
	// checkedBy is when the floor counts as known, although some friend has not answered. It is zero until the router has caught up.
	checkedBy time.Time
}

// Covers is node.Config.EarlyCovered. It waits for no receipt, or a friend could slow the router's sites at will, and so recognise them.
func (e *Exchange) Covers(n *node.Node, stamp int64) bool {
	b := &e.bounds
	return stamp > b.floor && stamp <= b.ceiling && !b.checkedBy.IsZero() && (e.Heard(n) || time.Now().After(b.checkedBy))
}

// follow starts the wait for friends' pages anew after each catch-up, since the machine may have been put back with its memory.
func (b *bounds) follow(current bool) {
	if !current {
		b.checkedBy = time.Time{}
	} else if b.checkedBy.IsZero() {
		b.checkedBy = time.Now().Add(patience)
	}
}

// recall takes the ceilings of pages that were given back. Those that this run remembers sending change nothing, or a friend could raise the floor at will.
func (b *bounds) recall(ceilings map[uint64]int64, ownRun uint64) {
	for run, ceiling := range ceilings {
		if run != ownRun || ceiling > b.ceiling {
			b.floor = max(b.floor, ceiling)
		}
	}
	b.ceiling = max(b.ceiling, b.floor)
}

// raiseCeiling returns the ceiling for the next page. It never falls, and rises only on the word of both witnesses and the
// router's own clock, or three doors could end early data for good.
func (e *Exchange) raiseCeiling(l *link) int64 {
	lead := ceilingLead
	if l.thrifty {
		lead += thriftyGap
	}
	e.router.Engine.With(func(_ time.Duration, n *node.Node) {
		_, vouched := n.Clock().Started()
		if agreed, own := n.Clock().Unix(), n.Clock().Own(); vouched && max(agreed-own, own-agreed) < claim.DaySeconds {
			e.bounds.ceiling = max(e.bounds.ceiling, agreed+int64(lead/time.Second))
		}
	})
	return e.bounds.ceiling
}
