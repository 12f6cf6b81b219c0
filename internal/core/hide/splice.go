package hide

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

const (
	// greetingWait is how long a stranger's flow may stay silent at its start.
	greetingWait = 10 * time.Second
	// maxHead is the longest first record that a door or herald passes on.
	maxHead = session.MaxEarly + 256
)

// await gives then a copy of the next record of end, or closes end.
func (h *Hider) await(end *flow.End, then func(record []byte)) {
	task, giveUp, done := &sched.Task{}, h.now()+greetingWait+end.Lagging(), false
	task.Run = func() {
		if done {
			return
		}
		record, ok := end.ReadRecord()
		if !ok && !end.Closed() && h.now() < giveUp {
			h.Loop.At(task, giveUp)
			return
		}
		done = true
		h.Loop.At(task, sched.Never)
		if ok && len(record) > 0 && len(record) <= maxHead {
			then(slices.Clone(record))
		} else {
			end.Close()
		}
	}
	end.Watch(task)
}

// splice joins an incoming flow to an onward one. Until a byte has passed, a
// broken onward flow is replaced here, which saves the reader a round trip.
type splice struct {
	h         *Hider
	near, far *flow.End
	// next offers the session to a tether, or returns nil if there is none just now.
	// Whoever gains a leg wakes task.
	next    func() (*tether, *flow.End)
	through *tether       // that far belongs to
	testAt  time.Duration // when far's silence has that tether's leg tested
	giveUp  time.Duration
	task    sched.Task
}

func (h *Hider) splice(near *flow.End, wait time.Duration, next func() (*tether, *flow.End)) *splice {
	s := &splice{h: h, near: near, next: next, giveUp: h.now() + wait}
	s.task.Run = s.run
	near.Watch(&s.task)
	return s
}

// join is a splice with one onward flow.
func (h *Hider) join(near, far *flow.End) {
	s := &splice{h: h, near: near, far: far}
	s.task.Run = s.run
	near.Watch(&s.task)
	far.Watch(&s.task)
}

// settled reports whether the session has been answered or has ended.
func (s *splice) settled() bool { return s.next == nil || s.near.Closed() }

func (s *splice) run() {
	if s.next != nil && !s.near.Closed() && !s.seek() {
		return
	}
	if s.far != nil {
		s.near.Pass(s.far)
		s.far.Pass(s.near)
		if s.through != nil && s.far.Buffered() > 0 {
			s.through.heldUp()
		}
	}
	if s.near.Closed() || s.far == nil || s.far.Closed() {
		s.near.Close()
		s.closeFar()
	}
}

func (s *splice) closeFar() {
	if s.far != nil {
		s.far.Close()
	}
	if s.through != nil {
		s.through.sessions--
	}
	s.far, s.through = nil, nil
}

// seek looks for an onward flow that answers, and reports whether the search is over.
func (s *splice) seek() bool {
	if s.far != nil {
		if s.far.Buffered() > 0 {
			s.next, s.through.failedAt = nil, 0
			s.through.guest.answeredAt = s.h.now()
			s.h.Loop.At(&s.task, sched.Never)
			return true
		}
		if !s.far.Closed() {
			if s.h.now() >= s.testAt {
				s.testAt = sched.Never
				s.through.guest.testLeg()
			}
			s.h.Loop.At(&s.task, s.testAt)
			return false
		}
		s.through.failedAt = s.h.now()
		s.closeFar()
	}
	if s.through, s.far = s.next(); s.far != nil {
		s.through.sessions++
		s.testAt = s.h.now() + echoAfter
		s.far.Watch(&s.task)
		return false
	}
	if s.h.now() >= s.giveUp {
		return true
	}
	s.h.Loop.At(&s.task, s.giveUp)
	return false
}
