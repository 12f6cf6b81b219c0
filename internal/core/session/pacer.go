package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A visitor belongs to the backlog if its reader had waited for cameLate when it sent the hello, or once it has waited here for lateAfter.
	cameLate, lateAfter = 2 * time.Second, 5 * time.Second
	// After this many turns, one goes to the visitor that has waited longest, so that none waits for ever.
	oldestTurn = 31
	// A new visitor's reply and acks cost a leg about 300 bytes, whether or not it is ever served. So while
	// answers wait, each takes visitorPrice of credit, which only answers earn. That keeps replies under a tenth of the leg.
	visitorPrice = 4 << 10
	mostCredit   = 512 * visitorPrice
	// So many trickles take 6 kbit/s of a leg.
	tricklesASecond = 2
)

// pacer keeps the answers that one leg has no room for. On the leg's links they would all be begun and few finished.
// Here they can be put in order, and that shows on the leg only as the time at which each leaves.
type pacer struct {
	pool      *pool
	bundle    *flow.Bundle
	waiting   []*visitor
	order     order
	credit    int
	offeredAt time.Duration
	trickles  sched.Budget
	task      sched.Task
}

// order decides whose turn it is among visitors that wait for the same thing.
type order struct {
	served int // since the oldest had its turn
	// overloadedAt is when a visitor that came fresh last joined the backlog, or 0.
	overloadedAt time.Duration
	// busyUntil follows the sight of a fresh visitor that has waited for longer than it takes to ask another holder.
	busyUntil time.Duration
}

func (o *order) overloaded(now time.Duration) bool {
	return o.overloadedAt != 0 && now < o.overloadedAt+freshFor
}

// late reports whether a visitor belongs to the backlog.
func (v *visitor) late(now time.Duration) bool {
	return !v.begun && !v.overtakes && (v.cameLate || now >= v.askedAt+lateAfter)
}

func last(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// sort puts fresh visitors before the backlog, whose readers are late anyway and may have left. The fresh go in
// the order of asking, which makes the longest wait least. But in an overload that would make every page late, so
// then the newest go first, as they do in the backlog. Those that are due go before both.
// A flood goes behind others, and long answers behind short ones. Among those of one size, overtakers go first.
func (o *order) sort(p *pool, queue []*visitor) {
	now := p.loop.Now()
	for _, v := range queue {
		if v.late(now) && !v.cameLate && v.queuedAt < v.askedAt+freshFor {
			o.overloadedAt = max(o.overloadedAt, v.askedAt+lateAfter)
		}
	}
	for _, v := range queue {
		late, at := v.late(now), v.askedAt
		if !late && !v.begun && now >= v.queuedAt+quiet {
			o.busyUntil = now + quiet/2
		}
		if !v.due && (late || !v.begun && o.overloaded(now)) {
			at = -at
		}
		v.rank = rank{last(late && !v.due)<<16 | last(p.floods(v.from))<<15 | int(v.pipe.attachments[0].channel.End.Announced())<<3 | last(!v.overtakes)<<2 | last(!v.begun && !v.due)<<1 | last(!v.begun), at}
	}
	slices.SortStableFunc(queue, func(a, b *visitor) int {
		return cmp.Or(cmp.Compare(a.rank.class, b.rank.class), cmp.Compare(a.rank.at, b.rank.at))
	})
}

type rank struct {
	class int
	at    time.Duration
}

// next takes the visitor whose turn it is from a sorted queue.
func (o *order) next(sorted *[]*visitor) (v *visitor, oldest bool) {
	queue := *sorted
	v, oldest, *sorted = queue[0], o.served >= oldestTurn, queue[1:]
	if oldest {
		v, o.served = slices.MinFunc(queue, func(a, b *visitor) int { return cmp.Compare(a.queuedAt, b.queuedAt) }), 0
		copy(queue[1:], queue[:slices.Index(queue, v)])
	}
	return v, oldest
}

// turn returns how much of a record may go now. One that awaits its turn may be owed a trickle.
func (v *visitor) turn(end *flow.End, size int) int {
	switch {
	case !v.awaitsTurn(end, size):
		return size
	case v.trickles():
		return min(size, tinyRecord)
	}
	return 0
}

// awaitsTurn reports whether a stream's next record must wait for room on its leg. It is then sent when there is some.
func (v *visitor) awaitsTurn(end *flow.End, size int) bool {
	p := &v.m.pool
	b := end.Bundle()
	if b != nil && v.late(p.loop.Now()) && !p.stragglers.Take(p.loop.Now(), quiet, 2) {
		b.Distrust()
	}
	if !end.Paced() {
		b = nil
	}
	crowded := b != nil && end.Crowded()
	q := p.pacers[b]
	switch {
	case b == nil || b.Closed():
	case q == nil && !crowded:
	case q != nil && p.sending == v && !crowded:
		q.earn(v, size)
	default:
		if q == nil {
			q = &pacer{pool: p, bundle: b, credit: mostCredit}
			q.task.Run, p.pacers[b] = q.run, q
			b.Watch(&q.task)
			p.loop.At(&q.task, p.loop.Now()+quiet)
		}
		if v.pacer != q {
			if v.begun {
				v.queuedAt = p.loop.Now()
			}
			v.pacer, q.waiting = q, append(q.waiting, v)
			p.reviewSoon()
			if !crowded {
				p.loop.Wake(&q.task)
			}
		}
		return true
	}
	v.goesAhead()
	return false
}

// trickles reports whether an answer that awaits its turn may send a tiny record all the same, as it
// could on a link. Its reader's program then has the head, and can tell a queue from a dead site.
func (v *visitor) trickles() bool {
	now := v.m.Loop.Now()
	if !v.owedTrickle(now) {
		return false
	}
	allowed := v.pacer.trickles.Take(now, quiet/tricklesASecond, tricklesASecond)
	if allowed {
		v.trickledAt = now
	}
	return allowed
}

func (v *visitor) owedTrickle(now time.Duration) bool {
	return now >= max(v.queuedAt, v.trickledAt)+longestWait
}

// goesAhead notes that a visitor's bytes are leaving, whether or not it had its turn.
func (v *visitor) goesAhead() {
	if q := v.pacer; q != nil {
		q.waiting = slices.DeleteFunc(q.waiting, func(other *visitor) bool { return other == v })
	}
	if p := &v.m.pool; !v.begun {
		p.turns = append(p.turns, p.loop.Now())
	}
	v.pacer, v.begun = nil, true
}

// losesTurn is for an answer whose flow has broken. It keeps its room for a while, or a second backlog would be admitted before it resumed.
func (v *visitor) losesTurn() { v.pacer, v.resumesBy = nil, v.m.Loop.Now()+longestWait }

func (q *pacer) run() {
	p := q.pool
	if p.loop.Now() >= q.offeredAt+reviewGap {
		q.offeredAt = p.loop.Now()
		for _, v := range slices.Backward(q.waiting) {
			if v.owedTrickle(p.loop.Now()) || v.ordering != nil { // its piece may have reached the guard
				v.pipe.wake()
			}
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(v *visitor) bool {
		if v.pacer == q && (v.pipe.err != nil || !v.pipe.attached() || v.pipe.attachments[0].channel.End.Bundle() != q.bundle) {
			v.losesTurn()
		}
		return v.pacer != q
	})
	if q.bundle.Closed() {
		for _, v := range q.waiting { // they resume by the next leg
			v.losesTurn()
			v.pipe.detach(func(a *attachment) bool { return a.channel.End.Bundle() == q.bundle })
			v.pipe.wake()
		}
		q.waiting = nil
	}
	if !q.bundle.Jammed() {
		q.order.sort(p, q.waiting)
	}
	rest := q.waiting
	for q.waiting = nil; len(rest) > 0 && !q.bundle.Jammed(); { // one that is crowded joins the queue again
		v, oldest := q.order.next(&rest)
		p.sending, v.pacer = v, nil
		v.stream.run()
		if v.pacer == nil {
			q.order.served++
		} else if oldest && !v.begun {
			q.order.served = oldestTurn
		}
	}
	p.sending, q.waiting = nil, append(rest, q.waiting...)
	p.reviewSoon()
	if len(q.waiting) > 0 {
		p.loop.At(&q.task, p.loop.Now()+quiet)
		return
	}
	delete(p.pacers, q.bundle)
	q.bundle.Watch(nil)
	q.task.Run = func() {} // it may have been woken again
	p.loop.At(&q.task, sched.Never)
}

func (q *pacer) earn(v *visitor, bytes int) {
	q.credit = min(q.credit+bytes, mostCredit)
	q.pool.overshoot.sent(v, bytes)
}

// affords reports whether the leg that a new visitor has come by can spare it a reply. Retries leave half the credit to fresh readers.
func (p *pool) affords(end *flow.End, waited time.Duration) bool {
	q := p.pacers[end.Bundle()]
	if q == nil {
		return true
	}
	if q.credit < visitorPrice || waited >= cameLate && q.credit < mostCredit/2 {
		return false
	}
	q.credit -= visitorPrice
	return true
}

// busy reports whether a newcomer by a leg had better ask another holder.
func (p *pool) busy(end *flow.End, from origin) bool {
	now, q := p.loop.Now(), p.pacers[end.Bundle()]
	return q != nil && now < q.order.busyUntil || now < p.order.busyUntil && !p.hasRoom(from)
}
