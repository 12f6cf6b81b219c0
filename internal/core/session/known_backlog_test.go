package session

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASlowProgramIsGivenNoMoreVisitorsThanItsLegSoonCarries(t *testing.T) {
	t.Parallel()
	const inHalfAMinute = 150
	unfinished := func(delay time.Duration) (n int) {
		w := newSite()
		w.leg.mbit = 2
		accept := w.server.Accept
		w.server.Accept = func(s *Stream) {
			w.loop.At(&sched.Task{Run: func() {
				accept(s)
				s.Notify()
			}}, w.loop.Now()+delay)
		}
		w.pagesAt(60, 10)
		for _, s := range w.server.pool.visitors {
			n += last(!s.waiting() && !s.visitor.begun)
		}
		return n
	}
	if n := unfinished(0); n > inHalfAMinute {
		t.Errorf("a quick program has %d", n)
	}
	var breach error
	if n := unfinished(5 * time.Second); n > inHalfAMinute {
		breach = fmt.Errorf("%d answers wait for the leg", n)
	}
	knownbug.Expect(t, "site-stays-full-after-a-crowd", breach)
}
