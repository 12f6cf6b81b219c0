package owner

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
)

// A holder asks the others for a beacon's keys after about askIn, or after askSoon if it lacks the present slot's.
const (
	askIn   = time.Hour
	askSoon = 2 * time.Second
)

// seeker looks for the other holders of blocks whose slot keys this router lacks. Where there is no other, each hello of a search
// comes back down the router's own leg. So one search runs at a time, and the rest between them doubles while they find nobody.
// A router that has lost the keys of all its blocks thus sends no more than one that has a single block.
type seeker struct {
	o         *Owner
	block     *block // whose search is running
	search    *session.Stream
	inVain    int // searches in a row that have found nobody
	restUntil time.Duration
	task      sched.Task
}

// seeks reports whether a need is worth a search. A router may not know that there are other holders,
// since a backup can set one up. But it does not look for any because of a lock.
func (b *block) seeks(need slotkey.Need) bool { return need.Some && (b.Shared || !need.Locked) }

// planSearch says when the block would like to ask its other holders for the keys of a beacon that one of them has signed.
func (b *block) planSearch() {
	o, need := b.o, b.holder.Keys.Need()
	switch {
	case !b.seeks(need):
		b.askAt = 0
	case b.askAt == 0 && o.seeker.block != b:
		mean := askIn
		if need.Present && !need.Locked {
			mean = sched.Doubled(askSoon, b.asked, askIn)
		}
		b.askAt = o.loop.Now() + sched.Around(o.rand, mean)
		o.loop.By(&o.seeker.task, o.seeker.due(b))
	}
}

func (b *block) stopAsking() {
	b.askAt = 0
	if s := &b.o.seeker; s.block == b {
		s.search.Abort()
		s.block, s.search = nil, nil
		b.o.loop.Wake(&s.task)
	}
}

// due returns when a block's search may begin. A follower knows of another holder, so the failures of guesses do not hold it back.
func (s *seeker) due(b *block) time.Duration {
	switch {
	case b.askAt == 0:
		return sched.Never
	case b.Follows:
		return b.askAt
	}
	return max(b.askAt, s.restUntil)
}

func (s *seeker) run() {
	o := s.o
	if s.search != nil {
		if s.search.Err() == nil {
			return
		}
		s.conclude()
	}
	if !o.Census.OnlineFor(0) {
		for _, b := range o.order {
			b.askAt = 0 // each plans again once the router is online
		}
		return
	}
	var next *block
	for _, b := range o.order {
		if b.askAt != 0 && (next == nil || s.comesBefore(b, next)) {
			next = b
		}
	}
	switch {
	case next == nil:
	case o.loop.Now() < s.due(next):
		o.loop.At(&s.task, s.due(next))
	case !next.seeks(next.holder.Keys.Need()): // its lock has come back meanwhile
		next.askAt = 0
		o.loop.Wake(&s.task)
	default:
		next.asked, next.askAt = next.asked+1, 0
		s.block, s.search = next, o.Sessions.AskKeys(&next.holder)
		s.search.Notify = func() { o.loop.Wake(&s.task) }
	}
}

// comesBefore has those that a rest has held back go in the order in which they were due.
func (s *seeker) comesBefore(b, other *block) bool {
	return s.due(b) < s.due(other) || s.due(b) == s.due(other) && b.askAt < other.askAt
}

func (s *seeker) conclude() {
	o, b := s.o, s.block
	switch {
	case b.Follows:
	case s.search.Established():
		s.inVain, s.restUntil = 0, 0
	default:
		s.inVain++
		s.restUntil = o.loop.Now() + sched.Around(o.rand, sched.Doubled(askSoon, s.inVain, askIn))
	}
	s.block, s.search = nil, nil
	o.loop.Wake(&b.task)
}
