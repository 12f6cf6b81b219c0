package e2e

import (
	"context"
	"testing"
	"time"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

// The only friend within reach was off while the site was edited, so it has no page that gives the snapshot away.
func TestASnapshotThatIsPutBackWithoutARebootServesNothingOldInASplit(t *testing.T) {
	long.Test(t)
	if !disk.Volatile("/dev/shm") {
		t.Skip("this machine keeps no memos")
	}
	t.Run("a snapshot", func(t *testing.T) { startInASplit(t, 1) })
	t.Run("the same snapshot twice", func(t *testing.T) { startInASplit(t, 2) })
	t.Run("a restart", func(t *testing.T) { startInASplit(t, 0) })
}

func startInASplit(t *testing.T, rollbacks int) {
	isPutBack := rollbacks > 0
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 6, [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 1}, {0, 4}, {4, 5}})
		w.lastFor(10 * time.Minute)
		first, bridge, second, sleeper, reader := w.mesh[0], w.mesh[1], w.mesh[2], w.mesh[4], w.mesh[5]
		e := w.publishEssays(first)
		e.invite(first, second)
		w.inStep(first, second)
		sleeper.Kill()
		time.Sleep(time.Minute)
		putBack := w.exactCopy(first)
		e.put("lamps.txt", "Second edition")
		w.inStep(first, second)
		w.reads(w.mesh[3], e.main, "lamps.txt", "Second edition")
		bridge.Kill()
		first.Kill()
		for i := range rollbacks {
			if i > 0 {
				w.check(first.Start(w.ctx))
				time.Sleep(20 * time.Second)
			}
			putBack()
			e.put("lamps.txt", "On lamps")
		}
		w.check(first.Start(w.ctx))
		w.check(sleeper.Start(w.ctx))
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		got, err := reader.Forgetful().Get(ctx, "socks5h", "http://"+e.main+"/lamps.txt")
		if isPutBack && err == nil || !isPutBack && string(got) != "Second edition" {
			t.Errorf("put back: %v, and the reader gets %q, %v", isPutBack, got, err)
		}
	})
}
