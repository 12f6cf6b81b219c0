package hide

import (
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// A flow that breaks is closed, so silence means a router that swallows flows,
// or else a slow mesh. Giving up is the cure for the first and makes the second
// worse, so every wait grows with the round trips that have been seen.
const (
	// helloWait is how long a door may take over a hello, and keepaliveWait once its leg has worked.
	helloWait     = 6 * time.Second
	keepaliveWait = 15 * time.Second
	maxPatience   = time.Minute
	// listenFor is how long after its hello an abandoned leg is closed.
	listenFor = 30 * time.Second
	// A round trip above slowTrip stretches waits to tripsToWait times its length, for slowMemory.
	slowTrip    = 1500 * time.Millisecond
	tripsToWait = 4
	slowMemory  = 2 * time.Minute
	// After this many silent legs in a row, each waits twice as long as the last.
	briskTries = 12
	// Most strays of a second leg are swallowed too. While nothing is slow they wait
	// only hastyWait and three times the route's round trip, within a ration for the router.
	hastyWait  = 300 * time.Millisecond
	hasteGap   = 100 * time.Millisecond
	hasteBurst = 200
)

// slowness remembers a recent long round trip.
type slowness struct{ trip, at time.Duration }

func (s *slowness) note(now, trip time.Duration) {
	if trip > slowTrip && tripsToWait*trip >= s.wait(now) {
		s.trip, s.at = trip, now
	}
}

// wait returns how long an answer may take, or 0 if none has been slow. It fades evenly.
func (s *slowness) wait(now time.Duration) time.Duration {
	left := max(0, 1-float64(now-s.at)/float64(slowMemory))
	return min(time.Duration(float64(tripsToWait*s.trip)*left), maxPatience)
}

// patience stretches a wait while this router's first legs are slow. Other
// lines lead where strangers choose, so they speak only for themselves.
func (h *Hider) patience(calm time.Duration) time.Duration {
	return max(calm, h.slowness.wait(h.now()))
}

func (l *line) noteTrip(trip time.Duration) {
	if l.slowness.note(l.h.now(), trip); l.first {
		l.h.slowness.note(l.h.now(), trip)
	}
}

func (l *line) slow() bool { return l.h.patience(l.slowness.wait(l.h.now())) > helloWait }

// brisk reports whether the line works, and nothing that it has asked for is late.
func (l *line) brisk() bool {
	return l.ready && !l.slow() && (l.asked == 0 || l.h.now()-l.asked < slowTrip)
}

// measure brings a second leg's next keepalive forward. They are too rare to show that it has turned slow.
func (l *line) measure() {
	if now := l.h.now(); l.ready && l.asked == 0 && l.gauges.Take(now, gaugeGap, 1) {
		l.askAt = now
		l.h.Loop.Wake(&l.task)
	}
}

// calm reports whether nothing suggests that the mesh is slow or in turmoil.
func (l *line) calm() bool { return !l.slow() && !l.h.inTurmoil() }

// giveUpAt returns when the awaited answer is overdue.
func (l *line) giveUpAt() time.Duration {
	wait := helloWait << min(max(l.silences-briskTries, 0), 4)
	switch {
	case l.ready && l.h.inTurmoil():
		wait = 2 * keepaliveWait
	case l.ready:
		wait = keepaliveWait
	case l.hasty && l.calm():
		var hops [8]route.Hop
		wait = min(wait, hastyWait+3*time.Duration(l.h.Table.Route(l.door, hops[:0]).Metric)*metricUnit)
	}
	return l.asked + l.h.patience(max(min(wait, maxPatience), l.slowness.wait(l.h.now())))
}

// lostFor reports whether the line has had no leg for wait. While its door has a
// route the leg may only be slow, so that wait is stretched, and doubled so many times.
func (l *line) lostFor(wait time.Duration, doublings int) bool {
	if routed, _ := l.h.routed(l.door); routed {
		wait = l.h.patience(min(wait<<min(doublings, 8), maxPatience))
	}
	return l.readyFor(false, wait)
}

// listenOn keeps an abandoned leg open, since a late answer shows that the mesh
// is slow. A close in reply to that answer would show how far off we are.
func (l *line) listenOn(c *channel.Channel, asked time.Duration) {
	h, task, heard := l.h, &sched.Task{}, false
	l.listening = true
	task.Run = func() {
		if !heard {
			if _, heard = c.Next(); heard {
				l.noteTrip(h.now() - asked)
			}
		}
		if c.End.Closed() || h.now() >= asked+listenFor {
			l.listening = false
			c.End.Close()
			h.Loop.At(task, sched.Never)
		}
	}
	c.End.Watch(task)
	h.Loop.At(task, asked+listenFor)
}
