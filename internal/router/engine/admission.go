package engine

import (
	"context"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/stream"
)

const (
	// A router whose timers are this late on average is starved of processor time. A machine
	// that is merely busy stays well below that. Holding work back cures the lateness
	// before the demand has gone, so the verdict stands for a while.
	starvedAbove = 25 * time.Millisecond
	starvedFor   = 3 * time.Second
	// An answer is late after lateAnswer. A connection that has had none gives up its
	// place after longestStay, since its site may simply be down.
	lateAnswer, longestStay = time.Second, 4 * time.Second
	// A starved router lets so many connections await their first answer; see Conn.opening.
	leastOpenings, mostOpenings = 3, 256
	firstOpenings               = 8
	// The newest few connections are never refused: they are all that a browser has.
	keptWaiting = 32
	// A burst may pass, so none is refused until over mostWaiting wait, or one has waited for longestHold.
	// The router is then swamped, until it has refused none for swampedFor.
	mostWaiting             = 256
	longestHold, swampedFor = 15 * time.Second, 30 * time.Second
	// One place in this many goes to the connection that has waited longest.
	oldestEvery = 4
	// A link is silent for silentFor after a connection has outstayed its place, or until one is answered.
	// Silent links get only half the places, or a site that is off would keep a starved router from all others.
	silentFor = AnswerWait
)

// admission keeps a starved router from starting more connections than it can
// finish. Work is cheapest to refuse where it begins, and past the processor's
// limit each further page would only make all others late, heartbeats included.
// A block's window cannot do this, since each of many blocks gets a least window.
// The engine's lock guards it.
type admission struct {
	lateness       sched.Estimator
	starvedUntil   time.Time
	limit          float64 // rises with timely answers and falls with late ones; 0 at first
	openings       int
	turn           int           // counts the places given
	heldBack       time.Duration // in all, of those that got a place
	late           bool          // the last answer was
	swampedUntil   time.Time
	waiting        []*place // oldest first
	silentUntil    map[claim.Link]time.Time
	silentOpenings int
}

// place is one connection's turn.
type place struct {
	link    claim.Link
	silent  bool // its link was, when it was granted
	asked   time.Time
	granted time.Time // zero unless it counts among the openings
	verdict chan error
}

// rang notes how late an alarm was. One long pause is no overload.
func (a *admission) rang(late time.Duration, now time.Time) {
	if a.lateness.Mean() == 0 {
		a.lateness.Observe(0) // a router's first alarms are late, since it is starting
	}
	a.lateness.Observe(min(late, 3*starvedAbove))
	if a.lateness.Mean() > starvedAbove {
		a.starvedUntil = now.Add(starvedFor)
		if now.Before(a.swampedUntil) {
			a.starvedUntil = now.Add(longestHold) // each pause in the verdict would let a flood in
		}
	}
}

func (a *admission) starved(now time.Time) bool { return now.Before(a.starvedUntil) }

// ask returns a place, whose verdict comes at once unless the router is starved.
func (a *admission) ask(link claim.Link, now time.Time) *place {
	p := &place{link: link, asked: now, verdict: make(chan error, 1)}
	a.waiting = append(a.waiting, p)
	a.decide(now)
	return p
}

// places is how many connections may await their first answer while the router is starved.
// A few cannot be what starves it, and on a large mesh their answers are late in any case.
func (a *admission) places(now time.Time) int {
	if len(a.waiting) <= keptWaiting && !now.Before(a.swampedUntil) {
		return max(int(a.limit), firstOpenings)
	}
	return int(a.limit)
}

// decide mostly serves the newest first, so that what is finished is finished quickly. But none waits for ever.
func (a *admission) decide(now time.Time) {
	if a.limit == 0 {
		a.limit = firstOpenings
	}
	// A backlog that went all at once would starve the router again.
	easing := now.Before(a.starvedUntil.Add(longestHold))
	for n := len(a.waiting); n > 0 && (!a.starved(now) && (n <= keptWaiting || !easing) || a.openings < a.places(now)); n-- {
		i := a.next(now)
		if i < 0 {
			break
		}
		p := a.waiting[i]
		a.turn++
		p.silent = a.isSilent(p, now)
		if p.silent {
			a.silentOpenings++
		}
		a.waiting, p.granted = slices.Delete(a.waiting, i, i+1), now
		a.openings, a.heldBack = a.openings+1, a.heldBack+now.Sub(p.asked)
		p.verdict <- nil
	}
	if len(a.waiting) > mostWaiting || len(a.waiting) > 0 && now.Sub(a.waiting[0].asked) >= longestHold {
		a.swampedUntil = now.Add(swampedFor)
	}
	for now.Before(a.swampedUntil) && a.late && len(a.waiting) > keptWaiting && now.Sub(a.waiting[0].asked) >= lateAnswer/2 {
		a.swampedUntil = now.Add(swampedFor)
		a.waiting[0].verdict <- stream.ErrOverloaded
		a.waiting = a.waiting[1:]
	}
}

func (a *admission) isSilent(p *place, now time.Time) bool { return now.Before(a.silentUntil[p.link]) }

// heard notes an answer, however late.
func (a *admission) heard(link claim.Link) { delete(a.silentUntil, link) }

// next returns which of the waiting gets a free place, or -1 if it is kept for a link that answers.
func (a *admission) next(now time.Time) int {
	spared := a.starved(now) && a.silentOpenings >= a.places(now)/2
	may := func(p *place) bool { return !spared || !a.isSilent(p, now) }
	if (a.turn+1)%oldestEvery == 0 {
		return slices.IndexFunc(a.waiting, may)
	}
	for i, p := range slices.Backward(a.waiting) {
		if may(p) {
			return i
		}
	}
	return -1
}

// expire takes a place from a connection that has had no answer.
func (a *admission) expire(p *place, now time.Time) {
	if p.granted.IsZero() {
		return
	}
	if a.starved(now) {
		maps.DeleteFunc(a.silentUntil, func(_ claim.Link, until time.Time) bool { return !now.Before(until) })
		if a.silentUntil == nil {
			a.silentUntil = map[claim.Link]time.Time{}
		}
		a.silentUntil[p.link] = now.Add(silentFor)
	}
	a.leave(p, now)
}

// leave gives up a place, in whatever state. Only the first call counts.
func (a *admission) leave(p *place, now time.Time) {
	if p.granted.IsZero() {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *place) bool { return other == p })
		return
	}
	a.late = a.starved(now) && now.Sub(p.granted) >= lateAnswer
	switch {
	case a.late:
		a.limit = max(leastOpenings, a.limit*3/4)
	case !a.starved(now) && len(a.waiting) > 0:
		a.limit = min(mostOpenings, a.limit+1)
	case a.openings >= int(a.limit):
		a.limit = min(mostOpenings, a.limit+1/a.limit)
	}
	a.openings--
	if p.silent {
		a.silentOpenings--
	}
	p.granted = time.Time{}
	a.decide(now)
}

// awaitPlace returns a function that gives the place up, under the lock.
func (e *Engine) awaitPlace(ctx context.Context, link claim.Link) (leave func(), err error) {
	e.mu.Lock()
	p := e.admission.ask(link, time.Now())
	e.mu.Unlock()
	select {
	case err = <-p.verdict:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	locked := func(end func(*place, time.Time)) {
		e.mu.Lock()
		defer e.mu.Unlock()
		end(p, time.Now())
	}
	if err != nil {
		locked(e.admission.leave)
		return nil, err
	}
	expiry := time.AfterFunc(longestStay, func() { locked(e.admission.expire) })
	return func() {
		expiry.Stop()
		e.admission.leave(p, time.Now())
	}, nil
}
