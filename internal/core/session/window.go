package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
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
	waiting    []*attempt    // by when they last heard, the latest last
	quickest   time.Duration // answer
	began      time.Duration
	answeredAt time.Duration
	missed     bool // a stream has had to retry since then
	timelyAt   time.Duration
	cutAt      time.Duration
	cuts       int // since the last timely answer

	fullSince, fullUntil time.Duration // the spell in which holders have had no room; see foundFull
}

// place is one attempt's standing in its window.
type place struct {
	link   claim.Link
	window *window

	flying  bool          // it has a place
	tookOff time.Duration // when it sent its first hello from there
	landAt  time.Duration // when it loses the place if it has had no answer; 0 until it has sent a hello

	queued               bool // it waits for a place
	queuedAt, dequeuedAt time.Duration
}

func (t *attempt) joinWindow(link claim.Link) {
	w := t.m.windows[link]
	if w == nil {
		w = &window{size: firstWindow, began: t.m.Loop.Now()}
		t.m.windows[link] = w
	}
	w.streams++
	t.place = place{link: link, window: w}
}

func (t *attempt) leaveWindow() {
	t.dequeue()
	t.land()
	w := t.place.window
	w.streams--
	if w.streams == 0 {
		delete(t.m.windows, t.place.link)
	}
}

// fly takes a place in the window. If there is none, the stream is woken when it has been given one.
func (t *attempt) fly() bool {
	at, w := &t.place, t.place.window
	switch {
	case at.flying || at.queued:
	case w.flying < w.size:
		at.flying, w.flying = true, w.flying+1
	default:
		if len(w.waiting) > 2*w.streams {
			w.dropFinished()
		}
		i, _ := slices.BinarySearchFunc(w.waiting, t.pipe.heard+1, func(other *attempt, heard time.Duration) int { return cmp.Compare(other.pipe.heard, heard) })
		at.queued, at.queuedAt, w.waiting = true, t.m.Loop.Now(), slices.Insert(w.waiting, i, t)
		w.queued++
	}
	return at.flying
}

// takeOff starts the stay of a place, with its first hello.
func (t *attempt) takeOff() {
	if at, now := &t.place, t.m.Loop.Now(); at.landAt == 0 {
		at.tookOff, at.landAt = now, now+at.window.stay(t.m.timeout())
	}
}

// stayLonger starts that stay again.
func (t *attempt) stayLonger() {
	if at := &t.place; at.landAt != 0 {
		at.landAt = t.m.Loop.Now() + at.window.stay(t.m.timeout())
	}
}

// landIfLate ends a stay that has brought no answer.
func (t *attempt) landIfLate() {
	if at, now := &t.place, t.m.Loop.Now(); at.flying && at.landAt != 0 && now >= at.landAt {
		at.window.late(at.tookOff, now)
		t.land()
	}
}

// land gives up the stream's place. Fresh streams get places first, so that in an
// overload some are quick, but none waits for ever.
func (t *attempt) land() {
	at, w := &t.place, t.place.window
	if at.flying {
		at.flying, at.landAt, w.flying = false, 0, w.flying-1
	}
	for len(w.waiting) > 0 && w.flying < w.size {
		i := w.next(t.m.Loop.Now())
		next := w.waiting[i]
		w.waiting = slices.Delete(w.waiting, i, i+1)
		next.dequeue()
		if next.pipe.err == nil && next.fly() {
			next.pipe.wake()
		}
	}
}

// next returns which of the waiting streams gets a place. A holder that is full still takes those that resume.
// But theirs may be gone, so those that have tried in vain go first only at every other turn.
func (w *window) next(now time.Duration) int {
	w.turn++
	if now < w.fullUntil {
		resumes := func(t *attempt) bool { return t.pipe.established && (t.hellos == 0 || w.turn%2 == 1) }
		if i := slices.IndexFunc(w.waiting, resumes); i >= 0 {
			return i
		}
	}
	if w.turn%oldestEvery == 0 {
		return slices.Index(w.waiting, slices.MinFunc(w.waiting, func(a, b *attempt) int { return cmp.Compare(a.place.queuedAt, b.place.queuedAt) }))
	}
	return len(w.waiting) - 1
}

func (t *attempt) dequeue() {
	if at, now := &t.place, t.m.Loop.Now(); at.queued {
		at.queued, at.dequeuedAt = false, now
		at.window.queued--
		t.m.Counts.HeldBack += now - at.queuedAt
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
	for _, t := range slices.Clone(w.waiting) {
		if backlog > keptWaiting && t.count == 0 && !t.continues && t.place.queued && now >= t.dialled+shedAfter {
			t.pipe.finish(ErrOverloaded)
			backlog--
		}
	}
	w.dropFinished()
}

func (w *window) dropFinished() {
	w.waiting = slices.DeleteFunc(w.waiting, func(t *attempt) bool { return t.pipe.err != nil })
}

func (w *window) noteRetry() { w.missed = true }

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

// foundFull halves the window, and begins or prolongs the spell in which holders have no room.
func (w *window) foundFull(now time.Duration) {
	if now >= w.fullUntil {
		w.fullSince = now
	}
	w.size, w.fullUntil = max(min(w.size, w.flying)/2, fewestInTurn), now+2*longestWait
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
