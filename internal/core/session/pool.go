package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// What a holder's visitors share.
const (
	places = iota // in the accept queue
	memory        // bytes that those in service take
	line          // bytes of first pages on their way
	resources
)

// load is an amount of each resource.
type load [resources]int

const (
	maxPlaces = 2048
	// Above evictAbove, visitors that have stalled are evicted. At maxMemory none is
	// admitted, and above it any is evicted. One group's share must exceed evictAbove.
	evictAbove = 64 << 20
	maxMemory  = 88 << 20
	// The oldest idle visitors, up to this much memory, outlast any flood.
	spared = 16 << 20
	// The line takes twice what it has carried in a round trip, or leastLine. With
	// much more, it would carry the start of every page and the end of none.
	leastLine = 2 << 20
	// Readers that acknowledge slowly look just like a narrow line. So however full
	// the line seems, one visitor is admitted in each slowestTurn.
	slowestTurn = reviewGap

	// A group gets at most this many times what is left.
	shareGain = 4
	// The backlog has one turn in this many while others wait.
	backlogTurn = 5
	// A queue that would fill the line this many times over will last.
	longQueue = 8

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
	visitors []*Stream     // oldest first
	used     tally         // as of the last review, and admissions since
	bytes    int           // in visitors' queues
	stalled  int           // those of them that stalled visitors held at the last review
	delay    time.Duration // that fresh visitors wait for room
	turn     int           // counts admissions from the queue
	due      time.Duration // when admissions fall behind one in each slowestTurn

	roundTrips sched.Estimator
	carried    int // bytes delivered in a round trip, smoothed
	carrying   int // those of the present one
	carriedAt  time.Duration

	crowdedAt map[claim.Address]time.Duration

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
	p.roundTrips.Observe(usualRoundTrip)
}

func (p *pool) reviewSoon() { p.loop.By(&p.task, p.reviewed+reviewGap) }

// enter adds a stream whose reader has already waited so long.
func (p *pool) enter(s *Stream, from origin, waited time.Duration) {
	// A round trip behind our own queue would admit more, and so lengthen the next.
	s.visitor = &visitor{from: from, dialled: p.loop.Now() - waited, timed: p.used.total[line] < leastLine/2}
	s.visitor.become(waiting, p.loop.Now())
	p.visitors = append(p.visitors, s)
	p.reviewSoon()
}

// delivered notes that a visitor's reader has acknowledged n more bytes.
func (p *pool) delivered(s *Stream, n int) {
	p.age()
	p.carrying, s.visitor.ackedAt = p.carrying+n, p.loop.Now()
	if s.moved(n); s.stalled() {
		s.visitor.earned = 0
	} else if s.acked > pageSize {
		s.visitor.earned = min(s.visitor.earned+earnedGain*n, maxUnread)
	}
}

func (p *pool) age() {
	if trips := (p.loop.Now() - p.carriedAt) / max(p.roundTrips.Mean(), 2*reviewGap); trips > 0 {
		p.carried, p.carrying, p.carriedAt = (p.carried+p.carrying)>>trips, 0, p.loop.Now()
	}
}

func (p *pool) maxLine() int { return max(leastLine, 2*p.carried) }

func (p *pool) hasRoom(from origin) bool {
	return p.used.allows(from, memory, maxMemory) && p.used.allows(from, line, p.maxLine())
}

// busy reports whether a newcomer should ask another holder. Once a queue has formed here, the line has one too.
func (p *pool) busy(from origin) bool { return p.delay > p.roundTrips.Mean()/4 && !p.hasRoom(from) }

// Crowded reports whether a block has lately had more visitors than its path could carry.
func (m *Manager) Crowded(block claim.Address) bool {
	at, ever := m.pool.crowdedAt[block]
	return ever && m.Loop.Now() < at+crowdedFor
}

// admit gives a queued visitor to the holder's program, if there is room.
func (p *pool) admit(s *Stream) bool {
	if !s.queued() || !p.hasRoom(s.visitor.from) {
		return false
	}
	p.serve(s)
	return true
}

func (p *pool) serve(s *Stream) {
	now := p.loop.Now()
	p.due = min(max(p.due, now)+slowestTurn, now+quiet)
	s.visitor.become(served, now)
	p.used.add(s.visitor.from, load{memory: programCost + pageSize, line: likelyPage})
	p.reviewSoon()
	s.m.Accept(s)
}

func (p *pool) review() {
	p.reviewed = p.loop.Now()
	p.age()
	p.count()
	if p.used.total[places] > maxPlaces || p.used.total[memory] > evictAbove {
		p.shedPlaces()
		p.shedMemory()
		p.count()
	}
	if queued := p.serveQueue(); queued || p.used.total[memory] > evictAbove || p.bytes >= visitorStock/2 {
		p.reviewSoon()
	}
}

func (p *pool) count() {
	p.visitors = slices.DeleteFunc(p.visitors, (*Stream).gone)
	p.used, p.stalled = tally{}, 0
	share := p.maxLine()*shareGain/(shareGain+1) + 1
	behind, bySource := map[claim.Address]int{}, map[group]int{}
	for _, s := range p.visitors {
		source := group{block: s.link.Block, entry: s.visitor.from.source.entry, pass: s.link.Pass} // one reader comes by every herald
		if s.stalled() && (s.queued() || s.sent > s.acked) && bySource[source] < readersShare {
			bySource[source]++
			if behind[s.link.Block]++; behind[s.link.Block] == crowd {
				p.crowdedAt[s.link.Block] = p.loop.Now()
			}
		}
		l, from := s.load(), s.visitor.from
		// A group that has overshot its share must not use up the others'.
		l[line] = min(l[line], share-p.used.own(from, line))
		p.used.add(from, l)
		if s.stalled() {
			p.stalled += s.in.Len() + s.out.Len()
		}
	}
}

// queues returns the queued visitors in the order of dialling. The backlog is those that
// came late, as after an outage. A passing overload is served in order, which makes the
// longest wait least. Once it has lasted, or is sure to, the newest go first and
// all that have waited join the backlog, or every page would be late.
func (p *pool) queues() (fresh, backlog []*Stream) {
	now := p.loop.Now()
	queue := slices.DeleteFunc(slices.Clone(p.visitors), func(s *Stream) bool { return !s.queued() })
	lasting := len(queue) > 0 && now >= queue[0].visitor.since+2*longestWait || len(queue)*likelyPage > longQueue*p.maxLine()
	slices.SortStableFunc(queue, func(a, b *Stream) int { return cmp.Compare(a.visitor.dialled, b.visitor.dialled) })
	for _, s := range queue {
		if until := s.visitor.dialled + freshFor; s.visitor.since >= until || lasting && now >= until {
			backlog = append(backlog, s)
		} else {
			fresh = append(fresh, s)
		}
	}
	if lasting {
		slices.Reverse(fresh)
	}
	return fresh, backlog
}

// serveQueue admits visitors while there is room, and reports whether any were waiting.
// The backlog takes turns from both its ends: the oldest are the likeliest to give
// up in mid-page, but must not be buried.
func (p *pool) serveQueue() bool {
	fresh, backlog := p.queues()
	waited := len(fresh)+len(backlog) > 0
	var passed []*Stream
	for p.delay = 0; len(fresh)+len(backlog) > 0; {
		var s *Stream
		last := len(backlog) - 1
		isFresh := len(fresh) > 0 && (last < 0 || p.turn%backlogTurn != 0)
		switch {
		case isFresh:
			s, fresh = fresh[0], fresh[1:]
		case p.turn%2 == 0:
			s, backlog = backlog[0], backlog[1:]
		default:
			s, backlog = backlog[last], backlog[:last]
		}
		if p.admit(s) {
			p.turn++
			p.loop.Wake(&s.task)
			continue
		}
		passed = append(passed, s)
		if isFresh {
			p.delay = max(p.delay, p.loop.Now()-s.visitor.since)
		}
	}
	if p.loop.Now() >= p.due {
		p.serveOverdue(passed)
	}
	return waited
}

// serveOverdue admits one visitor for whom the line has no room: the first from the groups that have least of it.
func (p *pool) serveOverdue(queue []*Stream) {
	queue = slices.DeleteFunc(queue, func(s *Stream) bool {
		return !s.queued() || !p.used.allows(s.visitor.from, memory, maxMemory)
	})
	if len(queue) == 0 {
		return
	}
	taken := func(s *Stream) int {
		return p.used.each[s.visitor.from.entrance][line] + p.used.each[s.visitor.from.source][line]
	}
	s := slices.MinFunc(queue, func(a, b *Stream) int { return cmp.Compare(taken(a), taken(b)) })
	p.serve(s)
	p.turn++
	p.loop.Wake(&s.task)
}

// shedPlaces sends those that have waited longest elsewhere.
func (p *pool) shedPlaces() {
	candidates := slices.DeleteFunc(slices.Clone(p.visitors), func(s *Stream) bool { return !s.waiting() })
	p.shed(places, candidates, func(*Stream) int { return maxPlaces })
}

// shedMemory evicts those that have held most for longest without progress.
func (p *pool) shedMemory() {
	var candidates []*Stream
	safe := 0
	for _, s := range p.visitors {
		if s.idle() && safe+s.memory() <= spared {
			safe, s.visitor.paidTo = safe+s.memory(), p.loop.Now()
		} else if !s.waiting() {
			candidates = append(candidates, s)
		}
	}
	// Above a few pages all count the same: a fast download holds much, and acks come in bursts.
	waste := func(s *Stream) int64 { return int64(min(s.memory(), 3*pageSize)) * s.lag().Milliseconds() }
	slices.SortStableFunc(candidates, func(a, b *Stream) int { return cmp.Compare(waste(b), waste(a)) })
	p.shed(memory, candidates, func(s *Stream) int {
		if s.lag() < quiet {
			return maxMemory - safe
		}
		return evictAbove - safe
	})
}

// shed evicts candidates, worst first, from the entrances that have at least an even
// share of a resource. It stops at the first for whose sake the total is within limit.
func (p *pool) shed(resource int, candidates []*Stream, limit func(*Stream) int) {
	var shares tally
	for _, s := range candidates {
		shares.add(s.visitor.from.byEntrance(), s.load())
	}
	for _, s := range candidates {
		from, total := s.visitor.from.byEntrance(), shares.total[resource]
		if total <= limit(s) {
			return
		}
		if shares.own(from, resource) >= total/len(shares.each) {
			var change load
			change[resource] = -s.load()[resource]
			if s.evict(); !s.gone() {
				change[resource] += s.load()[resource]
			}
			shares.add(from, change)
		}
	}
}
