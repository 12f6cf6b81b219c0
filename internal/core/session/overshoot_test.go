package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// newSlowSite has a leg that carries under five pages a second, and a program that takes so long over each.
func newSlowSite(delay time.Duration) *site {
	w := newSite()
	w.leg.mbit = 2
	accept := w.server.Accept
	w.server.Accept = func(s *Stream) {
		w.loop.At(&sched.Task{Run: func() {
			accept(s)
			s.Notify()
		}}, w.loop.Now()+delay)
	}
	return w
}

func (w *site) unbegun() (n int) {
	for _, s := range w.server.pool.visitors {
		n += last(s.pipe.err == nil && !s.waiting() && !s.begun)
	}
	return n
}

func TestNewcomersAreServedSoonAfterASlowProgramHasTakenInACrowd(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newSlowSite(5 * time.Second)
	w.pagesAt(100, 6)
	w.step(10 * second)
	took := w.pagesAt(2, 30)
	w.step(7 * second)
	if slices.Contains(took, 0) || slices.Max(took) > 10*time.Second {
		t.Errorf("the pages after the crowd took %v", took)
	}
}

func TestABacklogThatHasOvershotIsWorkedOffInALastingOverload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const inHalfAMinute = 150
	w := newSlowSite(5 * time.Second)
	w.pagesAt(40, 5)
	w.pagesAt(6, 70)
	if n := w.unbegun(); n > inHalfAMinute {
		t.Errorf("%d answers wait for the leg", n)
	}
}

func TestLongPollsAreAdmittedWhileAnswersWait(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(30, 0, page)
	w.step(second)
	polls := 0
	w.server.Accept = func(*Stream) { polls++ }
	for range 10 {
		w.flood(20, 0, page)
		w.step(second)
	}
	if polls != 200 || len(w.server.pool.pacers) == 0 {
		t.Errorf("%d of 200 were admitted, while answers waited for %d legs", polls, len(w.server.pool.pacers))
	}
}

func TestASlowProgramIsGivenNoMoreVisitorsThanItsLegSoonCarries(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const inHalfAMinute = 150
	unfinished := func(delay time.Duration) int {
		w := newSlowSite(delay)
		w.pagesAt(60, 10)
		return w.unbegun()
	}
	if n := unfinished(0); n > inHalfAMinute {
		t.Errorf("a quick program has %d", n)
	}
	var breach error
	if n := unfinished(5 * time.Second); n > inHalfAMinute {
		breach = fmt.Errorf("%d answers wait for the leg", n)
	}
	knownbug.Expect(t, "slow-program-takes-in-a-crowd", breach)
}

func TestAnswersThatHaveLostTheirLegKeepTheirRoom(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 0
	w.flood(80, 0, page)
	w.step(2 * second)
	w.leg.bundle.Close()
	w.leg = newModelLeg(&w.loop)
	w.leg.mbit = 0
	w.step(second)
	before := w.unbegun()
	w.flood(100, 0, page)
	if w.step(second); w.unbegun() > before+5 {
		t.Errorf("%d answers wait, where %d did", w.unbegun(), before)
	}
}

// A connection that is kept alive asks again without being admitted, so enough of them keep the backlog full for good.
func TestAFewNewcomersGetPastABacklogThatStaysFull(t *testing.T) {
	t.Parallel()
	w := newSite()
	w.leg.mbit = 2
	accept := w.server.Accept
	var kept []*Stream
	w.server.Accept = func(s *Stream) { kept = append(kept, s) }
	for range 38 {
		w.page()
	}
	w.step(2 * second)
	w.server.Accept = accept
	var newcomers []*visit
	for step := range 30 * second {
		for _, s := range kept {
			if s.sent == s.written() {
				s.visitor.askedAt = w.loop.Now()
				_, _ = s.Write(make([]byte, 50<<10))
			}
		}
		if step%second == 0 && step >= 5*second && step < 15*second {
			newcomers = append(newcomers, w.ask(w.dial(), []byte{0, 2}))
		}
		w.step(1)
	}
	for _, v := range newcomers {
		v.expect(t, "a newcomer's page", 2, 3*time.Second)
	}
}
