package flow

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// lag is a delay line in front of an End.
type lag struct {
	by       time.Duration
	arrivals []arrival
	hidden   int // bytes in the End's queue that are not yet due
	task     sched.Task
	line     *Line
}

// A Line is an imagined link, on which the bytes of several Ends take turns.
type Line struct {
	Mbit int
	free time.Duration // when all that it has taken will have crossed it
}

type arrival struct {
	due   time.Duration
	bytes int
}

// Lag shows the End everything that arrives from now on, also the close, this
// much later, as if it were further down the path. Nothing overtakes when it changes.
func (e *End) Lag(by time.Duration) {
	if e.lag == nil && by > 0 {
		e.lag = &lag{}
		e.lag.task.Run = e.ripen
	}
	if e.lag != nil {
		e.lag.by = by
	}
}

// LagBehind is Lag for an End whose bytes also come no sooner than a line has carried them.
func (e *End) LagBehind(line *Line, by time.Duration) {
	e.Lag(max(by, 1))
	e.lag.line = line
}

// Lagging returns what Lag has set.
func (e *End) Lagging() time.Duration {
	if e.lag == nil {
		return 0
	}
	return e.lag.by
}

// refuseAfter closes an unwanted branch of a lagging End, as late as all its other reactions.
func (e *End) refuseAfter(by time.Duration) {
	e.Lag(by)
	e.s.Loop.At(&sched.Task{Run: e.Close}, (e.s.Loop.Now() + by).Truncate(time.Millisecond))
}

// arrived holds back n new bytes, or the close.
func (e *End) arrived(n int) {
	l := e.lag
	if l == nil {
		return
	}
	due := e.s.Loop.Now() + l.by
	if line := l.line; line != nil {
		line.free = max(line.free, e.s.Loop.Now()) + time.Duration(n)*8*time.Microsecond/time.Duration(max(line.Mbit, 1))
		due = max(due, line.free)
	}
	due = due.Truncate(time.Millisecond)
	if last := len(l.arrivals) - 1; last >= 0 && l.arrivals[last].due == due {
		l.arrivals[last].bytes += n
	} else {
		l.arrivals = append(l.arrivals, arrival{due, n})
	}
	l.hidden += n
	e.s.Loop.By(&l.task, due)
}

func (e *End) ripen() {
	l := e.lag
	for len(l.arrivals) > 0 && l.arrivals[0].due <= e.s.Loop.Now() {
		l.hidden -= l.arrivals[0].bytes
		l.arrivals = l.arrivals[1:]
	}
	if len(l.arrivals) > 0 {
		e.s.Loop.At(&l.task, l.arrivals[0].due)
	}
	e.s.Loop.Wake(e.task)
}
