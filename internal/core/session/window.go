package session

import (
	"cmp"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

// Hellos go unanswered when a way is dead, and also when a site, the mesh or this
// router is overloaded. More hellos cure the first and feed the second. So all
// of a router's hellos to one block, first tries and retries, share one window.
const (
	firstWindow   = 64 // a browser's page of pictures
	fewestInTurn  = 2
	largestWindow = 1024
)

// window bounds the hellos that are on their way to one block. It grows with each
// answer that met no queue, and halves when one is late. It lasts while the block has streams.
type window struct {
	streams  int
	size     int
	flying   int
	waiting  []*Stream     // by when they last heard, the latest last
	quickest time.Duration // answer
	timelyAt time.Duration
	cutAt    time.Duration
	cuts     int // since the last timely answer
}

func (s *Stream) joinWindow() {
	w := s.m.windows[s.link.Block]
	if w == nil {
		w = &window{size: firstWindow}
		s.m.windows[s.link.Block] = w
	}
	w.streams, s.dialer.window = w.streams+1, w
}

func (s *Stream) leaveWindow() {
	s.land()
	w := s.dialer.window
	if w.streams--; w.streams == 0 {
		delete(s.m.windows, s.link.Block)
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
			w.waiting = slices.DeleteFunc(w.waiting, func(other *Stream) bool { return other.err != nil })
		}
		i, _ := slices.BinarySearchFunc(w.waiting, s.heard+1, func(other *Stream, at time.Duration) int { return cmp.Compare(other.heard, at) })
		d.queued, w.waiting = true, slices.Insert(w.waiting, i, s)
	}
	return d.flying
}

// land gives up the stream's place. Fresh streams get places first, so that in an overload some are quick.
func (s *Stream) land() {
	w := s.dialer.window
	if s.dialer.flying {
		s.dialer.flying, s.dialer.landAt, w.flying = false, 0, w.flying-1
	}
	for last := len(w.waiting) - 1; last >= 0 && w.flying < w.size; last-- {
		next := w.waiting[last]
		w.waiting[last], w.waiting, next.dialer.queued = nil, w.waiting[:last], false
		if next.err == nil && next.fly() {
			s.m.Loop.Wake(&next.task)
		}
	}
}

// answered takes the round trip of a hello that a holder has taken on.
func (w *window) answered(sent, now time.Duration) {
	trip := now - sent
	// With so few on their way, the delay is not of our making.
	if w.quickest == 0 || trip < w.quickest || len(w.waiting) == 0 && w.flying <= fewestInTurn {
		w.quickest = trip
	}
	if trip > max(leastTimeout, 2*w.quickest) {
		w.late(sent, now)
		return
	}
	w.timelyAt, w.cuts = now, 0
	switch {
	case len(w.waiting) == 0 && w.flying <= 1:
		w.size = max(w.size, firstWindow)
	case trip <= max(leastTimeout/4, w.quickest*3/2) && w.flying >= w.size/2:
		w.size = min(w.size+1, largestWindow)
	}
}

// late halves the window, once for all the hellos that were sent together. One
// that others have overtaken was lost, and says nothing of the load.
func (w *window) late(sent, now time.Duration) {
	if sent >= w.cutAt && w.timelyAt < sent+w.quickest {
		w.size, w.cutAt, w.cuts = max(min(w.size, w.flying)/2, fewestInTurn), now, w.cuts+1
	}
}

// stay returns how long a hello keeps its place. While others wait that backs off too.
func (w *window) stay(timeout time.Duration) time.Duration {
	if len(w.waiting) == 0 {
		return timeout
	}
	return max(timeout, sched.Doubled(timeout, w.cuts-1, longestWait/2))
}
