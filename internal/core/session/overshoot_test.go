package session

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/sched"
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
		n += last(s.err == nil && !s.waiting() && !s.visitor.begun)
	}
	return n
}

func TestNewcomersAreServedSoonAfterASlowProgramHasTakenInACrowd(t *testing.T) {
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
	t.Parallel()
	const inHalfAMinute = 150
	w := newSlowSite(5 * time.Second)
	w.pagesAt(40, 5)
	w.pagesAt(6, 70)
	if n := w.unbegun(); n > inHalfAMinute {
		t.Errorf("%d answers wait for the leg", n)
	}
}

func TestWhileAnswersWaitAProgramIsGivenNoMoreVisitorsThanItsLegSoonCarries(t *testing.T) {
	t.Parallel()
	const inFifteenSeconds = 70
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		w, most := newSlowSite(delay), 0
		w.pagesAt(8, 15)
		for range 30 {
			w.flood(60, 0, page)
			w.step(second)
			most = max(most, w.unbegun())
		}
		if most > inFifteenSeconds {
			t.Errorf("a program that takes %v had %d visitors at once", delay, most)
		}
	}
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
