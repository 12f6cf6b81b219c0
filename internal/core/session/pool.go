package session

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

// What a holder's visitors share.
const (
	places  = iota // in the accept queue
	memory         // bytes that those in service take
	backlog        // that memory, of those whose answers wait for a leg
	unbegun        // bytes of the first pages that a program has been asked for, and that wait for a leg
	resources
)

// load is an amount of each resource.
type load [resources]int

const (
	maxPlaces = 2048
	// Above evictAbove, visitors that have stalled are evicted, and downloads only for the sake of one that waits.
	// At maxMemory none is admitted, and above it any is evicted. One group's share must exceed evictAbove.
	evictAbove = 64 << 20
	maxMemory  = 88 << 20
	// The oldest idle visitors, up to this much memory, outlast any flood.
	spared = 16 << 20
	// While the answers that wait take this much, further requests wait unread, which costs far less.
	maxBacklog = 4 << 20
	// Late visitors wait while those answers take more than this.
	lateBacklog = maxBacklog / lateShare
	lateShare   = 4
	// A request that a program has had cannot be refused, so a narrow leg is given only as many pages as fill its window this often.
	// That is a few seconds' worth. See journal/full-legs.md.
	windowsAhead = 3

	// A group gets at most this many times what is left.
	shareGain = 4

	// A block is crowded while this many of its visitors are kept waiting, and for crowdedFor after.
	// One reader's page of pictures may wait for that reader's own line, so each source counts for only a few.
	crowd        = 16
	readersShare = 6
	crowdedFor   = time.Hour

	reviewGap = 50 * time.Millisecond
)

// pool shares a holder's resources among groups of visitors.
// A visitor waits, at next to no cost, until both its groups have room. When a
// resource runs out all the same, the entrances with most of it lose their worst visitors.
type pool struct {
	loop     *sched.Loop
	visitors []*visitor // oldest first
	used     tally      // as of the last review, and admissions since
	bytes    int        // in visitors' queues
	stalled  int        // those of them that stalled visitors held at the last review
	order    order      // of the accept queue

	overshoot overshoot

	pacers     map[*flow.Bundle]*pacer // of the legs for which answers wait
	stragglers sched.Budget            // a few late visitors are no backlog
	sending    *visitor                // whose turn it is on its leg
	turns      []time.Duration         // when the latest visitors' answers began

	calm          bool          // no visitor has asked for lateAfter, as of the last review
	refusingUntil time.Duration // see refuse
	crowdedAt     map[claim.Address]time.Duration

	reviewed time.Duration
	task     sched.Task
}

// tally is a sum of loads by group.
type tally struct {
	total load
	each  map[group]load
}

func (t *tally) add(from origin, l load) {
	if t.each == nil {
		t.each = map[group]load{}
	}
	entrance, source := t.each[from.entrance], t.each[from.source]
	for r, n := range l {
		t.total[r] += n
		entrance[r] += n
		source[r] += n
	}
	t.each[from.entrance], t.each[from.source] = entrance, source
}

// own returns how much of a resource the larger of a visitor's groups has.
func (t *tally) own(from origin, resource int) int {
	return max(t.each[from.entrance][resource], t.each[from.source][resource])
}

func (t *tally) allows(from origin, resource, limit int) bool {
	return t.own(from, resource) < shareGain*(limit-t.total[resource])
}

func (p *pool) init(loop *sched.Loop) {
	p.loop, p.task.Run, p.crowdedAt = loop, p.review, map[claim.Address]time.Duration{}
	p.pacers = map[*flow.Bundle]*pacer{}
}

func (p *pool) reviewSoon() { p.loop.By(&p.task, p.reviewed+reviewGap) }

func (p *pool) enter(v *visitor) {
	p.visitors = append(p.visitors, v)
	p.reviewSoon()
}

// hold accounts for bytes that enter or leave visitors' queues.
func (p *pool) hold(n int) {
	p.bytes += n
	if p.bytes >= visitorStock/2 {
		p.reviewSoon()
	}
}

func (p *pool) hasRoom(from origin) bool {
	return p.used.allows(from, memory, maxMemory) && p.used.allows(from, backlog, maxBacklog)
}

// legRoom returns how many bytes of unbegun pages may wait for a visitor's leg.
func (v *visitor) legRoom() int {
	if b := v.pipe.attachments[0].channel.End.Bundle(); b != nil && b.Sized() {
		return windowsAhead * b.Size()
	}
	return math.MaxInt32 / shareGain
}

// floods reports whether one of a visitor's groups has half the room for the backlog.
func (p *pool) floods(from origin) bool { return 2*p.used.own(from, backlog) > maxBacklog }

// Crowded reports whether a block has lately had more visitors than its path could carry.
func (m *Manager) Crowded(block claim.Address) bool {
	at, ever := m.pool.crowdedAt[block]
	return ever && m.Loop.Now() < at+crowdedFor
}

// admit gives a queued visitor to the holder's program, if there is room.
// The backlog leaves most of that to fresh visitors, except in the oldest's turn.
func (p *pool) admit(v *visitor, oldest bool) bool {
	if !v.queued() {
		return false
	}
	if v.repeatsRequest() {
		v.refuse()
		return false
	}
	now := p.loop.Now()
	p.reviewSoon()
	v.queuedAt = cmp.Or(v.queuedAt, now)
	mayOvertake := p.overshoot.hasRoom(now-v.queuedAt) && p.used.allows(v.from, memory, maxMemory)
	switch stale := v.late(now) && (!v.due || p.calm); {
	case mayOvertake && v.late(now) && p.overshoot.lasts() && p.overshoot.queued < crowd:
		v.overtakes = true
	case stale && !oldest && (p.used.total[backlog] > lateBacklog || p.used.total[unbegun] > v.legRoom()/lateShare):
		return false
	case p.hasRoom(v.from) && !p.used.allows(v.from, unbegun, v.legRoom()):
		return false
	case p.hasRoom(v.from):
	case !stale && mayOvertake:
		v.overtakes = true
	default:
		return false
	}
	p.overshoot.count(v, pageSize)
	v.become(served, now)
	v.reserved = true
	p.used.add(v.from, load{memory: programCost + pageSize, backlog: pageSize, unbegun: pageSize})
	p.order.served++
	v.m.Accept(v.stream)
	return true
}

func (p *pool) review() {
	p.reviewed = p.loop.Now()
	p.count()
	p.markDue()
	if p.used.total[places] > maxPlaces || p.used.total[memory] > evictAbove {
		p.shedPlaces()
		p.shedMemory()
		p.count()
	}
	if queued := p.serveQueue(); queued || p.used.total[memory] > evictAbove || p.bytes >= visitorStock/2 {
		p.reviewSoon()
	}
}

// crowdCount counts visitors by block, and each reader's only up to readersShare.
type crowdCount struct {
	sources map[group]int
	blocks  map[claim.Address]int
}

// add returns the count of a visitor's block, or 0 if it does not count.
func (c *crowdCount) add(v *visitor) int {
	if c.sources == nil {
		c.sources, c.blocks = map[group]int{}, map[claim.Address]int{}
	}
	source := group{block: v.link.Block, entry: v.from.source.entry, pass: v.link.Pass} // one reader comes by every herald
	if c.sources[source] >= readersShare {
		return 0
	}
	c.sources[source]++
	c.blocks[v.link.Block]++
	return c.blocks[v.link.Block]
}

// settle gives back the room that was kept for an answer, once that has left.
func (p *pool) settle(v *visitor) {
	if v.reserved && v.begun && v.pacer == nil {
		v.reserved = false
		p.used.add(v.from, load{backlog: -pageSize, unbegun: -pageSize})
	}
}

func (p *pool) count() {
	p.visitors = slices.DeleteFunc(p.visitors, (*visitor).gone)
	p.used, p.stalled, p.overshoot = tally{}, 0, overshoot{owed: p.overshoot.owed}
	const share = maxBacklog*shareGain/(shareGain+1) + 1
	var behind crowdCount
	for _, v := range p.visitors {
		if v.leftWaiting() && behind.add(v) == crowd {
			p.crowdedAt[v.link.Block] = p.loop.Now()
		}
		v.reserved = v.reserved && v.pipe.received > 0 && p.loop.Now() < v.since+v.roomKeptFor()
		l, from := v.load(), v.from
		p.overshoot.count(v, l[backlog])
		p.overshoot.queued += last(v.queued())
		p.overshoot.fresh += last(v.queued() && !v.late(p.loop.Now()))
		// A group that has overshot its share must not use up the others'.
		l[backlog] = min(l[backlog], share-p.used.own(from, backlog))
		p.used.add(from, l)
		if v.stalled() {
			p.stalled += v.pipe.in.Len() + v.pipe.out.Len()
		}
	}
}

// serveQueue admits visitors while there is room, and reports whether any were waiting.
func (p *pool) serveQueue() bool {
	queue := slices.DeleteFunc(slices.Clone(p.visitors), func(v *visitor) bool { return !v.queued() })
	p.order.sort(p, queue)
	for rest := queue; len(rest) > 0; {
		v, oldest := p.order.next(&rest)
		if p.admit(v, oldest) {
			v.pipe.wake()
		} else if v.pipe.err == nil && p.overdue(v) {
			p.refuse(v)
		}
	}
	return len(queue) > 0
}

// shedPlaces sends those that have waited longest elsewhere.
func (p *pool) shedPlaces() {
	candidates := slices.DeleteFunc(slices.Clone(p.visitors), func(v *visitor) bool { return !v.waiting() })
	p.shed(places, candidates, func(*visitor) int { return maxPlaces })
}

// shedMemory evicts those that have held most for longest without progress.
func (p *pool) shedMemory() {
	var candidates []*visitor
	safe := 0
	for _, v := range p.visitors {
		if v.idle() && safe+v.memory() <= spared {
			safe, v.paidTo = safe+v.memory(), p.loop.Now()
		} else if !v.waiting() {
			candidates = append(candidates, v)
		}
	}
	// Above a few pages all count the same: a fast download holds much, and acks come in bursts.
	waste := func(v *visitor) int64 { return int64(min(v.memory(), 3*pageSize)) * v.lag().Milliseconds() }
	slices.SortStableFunc(candidates, func(a, b *visitor) int { return cmp.Compare(waste(b), waste(a)) })
	wanted := slices.ContainsFunc(p.visitors, func(v *visitor) bool { return v.queued() && !p.used.allows(v.from, memory, maxMemory) })
	p.shed(memory, candidates, func(v *visitor) int {
		if v.lag() < quiet || v.downloads() && !wanted {
			return maxMemory - safe
		}
		return evictAbove - safe
	})
}

// shed evicts candidates, worst first, from the entrances that have at least an even
// share of a resource. It stops at the first for whose sake the total is within limit.
func (p *pool) shed(resource int, candidates []*visitor, limit func(*visitor) int) {
	var shares tally
	for _, v := range candidates {
		shares.add(v.from.byEntrance(), v.load())
	}
	for _, v := range candidates {
		from, total := v.from.byEntrance(), shares.total[resource]
		if total <= limit(v) {
			return
		}
		if shares.own(from, resource) >= total/len(shares.each) {
			var change load
			change[resource] = -v.load()[resource]
			v.evict()
			if !v.gone() {
				change[resource] += v.load()[resource]
			}
			shares.add(from, change)
		}
	}
}
