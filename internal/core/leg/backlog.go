package leg

import (
	"time"

	"lanternwick.org/wick/internal/core/route"
)

const (
	// The start of a branch goes ahead of later requests in every queue. This is what it takes at 32 kbit/s.
	slowestStart = 1250 * time.Millisecond
	// A backlog that may last longer than this is checked with an echo. Once that is back, only later branches can still be waiting.
	checkedBacklog = 16 * slowestStart
)

// backlog bounds what the router's own legs may have left in a queue beyond one friend.
// Readers and sites choose how many branches those have, and the silence that follows must not count against that friend.
type backlog struct {
	branches int
	endsAt   time.Duration
	checkAt  time.Duration // no sooner
}

// BacklogEnds returns when the router's own sessions can no longer be holding up a request beyond a friend.
func (d *Dialer) BacklogEnds(friend route.Friend) time.Duration { return d.backlogs[friend].endsAt }

// branched counts a branch that either end has started.
func (l *Leg) branched() {
	b, now := l.backlog, l.loop.Now()
	if b == nil {
		return
	}
	b.branches++
	b.endsAt = max(b.endsAt, now) + slowestStart
	if b.endsAt <= now+checkedBacklog || now < b.checkAt {
		return
	}
	b.checkAt = now + MaxSilence
	end := l.branch(branchProbe, nil)
	end.WriteRecord(nil)
	before := b.branches
	Await(l.loop, end, func([]byte) {
		end.Close()
		b.endsAt, b.checkAt = min(b.endsAt, l.loop.Now()+time.Duration(b.branches-before)*slowestStart), 0
	})
}
