package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// Hellos go unanswered when a way is dead, and also when a site, the mesh or this
// router is overloaded. More hellos cure the first and feed the second. So all
// of a router's hellos by one link, first tries and retries, share one window. Not
// by one block: a revoked link is never answered, and would hold up the good ones.
const (
	firstWindow   = 64 // a browser's page of pictures
	fewestInTurn  = 2
	afterOutage   = 16
	largestWindow = 1024
	// So few hellos from one router are no load, however slow or lossy the way is. The links that are answered and have a backlog share them.
	fewestAnswered = 12
	// One place in this many goes to the stream that has been queued longest.
	oldestEvery = 4
	// Connections that wait cost processor time too. A backlog that answers have not cleared in clearWithin
	// is an overload, and while more wait than a browser ever has, those that have waited for shedAfter are refused.
	// Slow answers alone show nothing, since a longer or lossy way gives those too.
	clearWithin = 12 * time.Second
	keptWaiting = 64
	shedAfter   = 2 * time.Second
)

// window bounds the hellos that are on their way by one link. It grows with each
// answer that met no queue, and halves when one is late. It lasts while the link has streams.
type window struct {
	streams    int
	size       int
	turn       int
	flying     int
	queued     int           // of those that are waiting, the ones that have not ended
	waiting    []*Stream     // by when they last heard, the latest last
	quickest   time.Duration // answer
	began      time.Duration
	answeredAt time.Duration
	missed     bool // a stream has had to retry since then
	timelyAt   time.Duration
	cutAt      time.Duration
	cuts       int // since the last timely answer

	fullSince, fullUntil time.Duration // the spell in which holders have had no room; see foundFull
}

func (s *Stream) joinWindow() {
	w := s.m.windows[s.link]
	if w == nil {
		w = &window{size: firstWindow, began: s.m.Loop.Now()}
		s.m.windows[s.link] = w
	}
	w.streams, s.dialer.window = w.streams+1, w
}

func (s *Stream) leaveWindow() {
	s.dequeue()
	s.land()
	w := s.dialer.window
	w.streams--
	if w.streams == 0 {
		delete(s.m.windows, s.link)
	}
}

// fly takes a place in the window. If there is none, the stream is woken when it has been given one.
func (s *Stream) fly() bool {
	d, w := s.dialer, s.dialer.window
	switch {
	case d.flying || d.queued:
	case w.flying < w.size:
		d.flying, w.flying = true, w.flying+1
	default:
		if len(w.waiting) > 2*w.streams {
			w.dropFinished()
		}
		i, _ := slices.BinarySearchFunc(w.waiting, s.heard+1, func(other *Stream, at time.Duration) int { return cmp.Compare(other.heard, at) })
		d.queued, d.queuedAt, w.waiting = true, s.m.Loop.Now(), slices.Insert(w.waiting, i, s)
		w.queued++
	}
	return d.flying
}

// land gives up the stream's place. Fresh streams get places first, so that in an
// overload some are quick, but none waits for ever.
func (s *Stream) land() {
	w := s.dialer.window
	if s.dialer.flying {
		s.dialer.flying, s.dialer.landAt, w.flying = false, 0, w.flying-1
	}
	for len(w.waiting) > 0 && w.flying < w.size {
		i := w.next(s.m.Loop.Now())
		next := w.waiting[i]
		w.waiting = slices.Delete(w.waiting, i, i+1)
		next.dequeue()
		if next.err == nil && next.fly() {
			s.m.Loop.Wake(&next.task)
		}
	}
}

// next returns which of the waiting streams gets a place. A holder that is full still takes those that resume.
// But theirs may be gone, so those that have tried in vain go first only at every other turn.
func (w *window) next(now time.Duration) int {
	w.turn++
	if now < w.fullUntil {
		resumes := func(s *Stream) bool { return s.Established() && (s.dialer.hellos == 0 || w.turn%2 == 1) }
		if i := slices.IndexFunc(w.waiting, resumes); i >= 0 {
			return i
		}
	}
	if w.turn%oldestEvery == 0 {
		return slices.Index(w.waiting, slices.MinFunc(w.waiting, func(a, b *Stream) int { return cmp.Compare(a.dialer.queuedAt, b.dialer.queuedAt) }))
	}
	return len(w.waiting) - 1
}

func (s *Stream) dequeue() {
	if d := s.dialer; d.queued {
		d.queued = false
		d.window.queued--
		if d.search != nil {
			d.search.since = s.m.Loop.Now()
		}
		s.m.Counts.HeldBack += s.m.Loop.Now() - d.queuedAt
	}
}

// tendBacklog follows an answer. In an overload it refuses the streams that have waited longest for their first hello.
func (m *Manager) tendBacklog(w *window) {
	now, backlog, links := m.Loop.Now(), 0, 0
	for _, other := range m.windows {
		if other.answeredAt != 0 && now < other.answeredAt+freshFor { // those that wait for a dead site are no load
			backlog, links = backlog+other.queued, links+min(other.queued, 1)
		}
	}
	if w.queued > 0 && now >= w.fullUntil {
		w.size = max(w.size, fewestAnswered/max(links, 1))
	}
	if backlog <= keptWaiting/2 || now >= m.answeredAt+freshFor {
		m.behindAt = now
	}
	m.answeredAt = now
	if now < m.behindAt+clearWithin {
		return
	}
	for _, s := range slices.Clone(w.waiting) {
		// One from DialAnother continues work that has begun.
		if d := s.dialer; backlog > keptWaiting && s.attempt == 0 && d.search == nil && d.queued && now >= d.dialled+shedAfter {
			s.finish(ErrOverloaded)
			backlog--
		}
	}
	w.dropFinished()
}

func (w *window) dropFinished() {
	w.waiting = slices.DeleteFunc(w.waiting, func(s *Stream) bool { return s.err != nil })
}

// answered takes the round trip of a hello that a holder has taken on, and reports whether that has ended an outage.
func (w *window) answered(sent, now time.Duration) (recovered bool) {
	trip, silence := now-sent, now-max(w.answeredAt, w.began)
	// With so few on their way, the delay is not of our making.
	if w.quickest == 0 || trip < w.quickest || len(w.waiting) == 0 && w.flying <= fewestInTurn {
		w.quickest = trip
	}
	w.answeredAt = now
	// What an outage has done to the window says nothing of the load, and the way that works now may be longer.
	recovered = w.missed && silence >= freshFor+trip && now >= w.fullUntil
	if recovered {
		w.size, w.cutAt, w.quickest = max(w.size, afterOutage), now, max(w.quickest, min(trip, usualRoundTrip))
	}
	w.missed = false
	if trip > max(leastTimeout, 2*w.quickest) {
		w.late(sent, now)
		return recovered
	}
	w.timelyAt, w.cuts = now, 0
	switch {
	case len(w.waiting) == 0 && w.flying <= 1:
		w.size = max(w.size, firstWindow)
	case trip <= max(leastTimeout/4, w.quickest*3/2) && w.flying >= w.size/2:
		w.size = min(w.size+1, largestWindow)
	}
	return recovered
}

// late halves the window, once for all the hellos that were sent together. One
// that others have overtaken was lost, and says nothing of the load.
func (w *window) late(sent, now time.Duration) {
	if sent >= w.cutAt && w.timelyAt < sent+w.quickest {
		w.size, w.cutAt, w.cuts = max(min(w.size, w.flying)/2, fewestInTurn), now, w.cuts+1
	}
}

// reopen forgets the hellos that went unanswered, since they were for a claim that has been replaced.
func (w *window) reopen() { w.size, w.cuts = max(w.size, firstWindow), 0 }

// stay returns how long a hello keeps its place. While others wait that backs off too.
func (w *window) stay(timeout time.Duration) time.Duration {
	if len(w.waiting) == 0 {
		return timeout
	}
	return max(timeout, sched.Doubled(timeout, w.cuts-1, longestWait/2))
}
