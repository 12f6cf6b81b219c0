package e2e

import (
	"slices"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// askDuringStart starts a router, while ten requests for the essay follow each other. It returns what each has got, and when.
func (e *essays) askDuringStart(r *localmesh.Router, gap time.Duration, readers ...*localmesh.Router) (got []string, after []time.Duration) {
	var all sync.WaitGroup
	got, after = make([]string, 10), make([]time.Duration, 10)
	began := time.Now()
	for i := range got {
		all.Go(func() {
			time.Sleep(time.Duration(i) * gap)
			got[i] = e.versionAt(readers[i%len(readers)])
			after[i] = time.Since(began)
		})
	}
	e.check(r.Start(e.ctx))
	all.Wait()
	return got, after
}

// askDuringLoneReturn stops a site's two holders, which are friends, and starts one again. That waits 20 s for the silent
// other before its search, so its readers' hellos are then seconds apart.
func askDuringLoneReturn(t testing.TB, firstReturns bool) (got []string, after []time.Duration) {
	w, first, _ := newRing(t, 8)
	second := w.mesh[2]
	e := w.publishEssays(first)
	e.invite(first, second)
	time.Sleep(30 * time.Second)
	second.Kill()
	first.Kill()
	returning := second
	if firstReturns {
		returning = first
	}
	return e.askDuringStart(returning, 400*time.Millisecond, w.mesh[3:]...)
}

// The news that stops a follower can come a second after it has begun to serve, and must find no reader still waiting.
func TestAllWhoWaitForAReturningFollowerAreAnsweredAtOnce(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if got, after := askDuringLoneReturn(t, false); slices.Contains(got, "") || slices.Max(after)-slices.Min(after) > time.Second {
			t.Errorf("readers get %q after %v", got, after)
		}
	})
}

func TestAllWhoWaitForAReturningFirstHolderAreAnsweredAtOnce(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if got, after := askDuringLoneReturn(t, true); slices.Contains(got, "") || slices.Max(after)-slices.Min(after) > 300*time.Millisecond {
			t.Errorf("readers are answered after %v to %v", slices.Min(after), slices.Max(after))
		}
	})
}

func TestNobodyWhoWaitsForAReturningFollowerIsServedIfThatMustStop(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 7, [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 0}, {3, 4}, {4, 5}, {5, 6}})
		w.ctx = t.Context() // the world's own is too short
		first, bridge, reader, second := w.mesh[0], w.mesh[4], w.mesh[5], w.mesh[6]
		e := w.publishEssays(first)
		e.invite(first, second)
		time.Sleep(30 * time.Second)
		bridge.Kill()
		time.Sleep(time.Minute) // the island's doors become the site's heralds
		second.Kill()
		e.put("lamps.txt", "On lamps, corrected")
		w.reads(w.mesh[1], e.main, "lamps.txt", "On lamps, corrected")
		if got, _ := e.askDuringStart(second, 1500*time.Millisecond, reader); slices.Contains(got, "On lamps") {
			t.Errorf("readers in the island get %q", got)
		}
	})
}
