package e2e

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestASecondRouterInAnIslandReportsNoRevocationThatAnotherLacks(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 8, [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 6}, {6, 7}, {3, 5}, {4, 6}, {5, 7}})
		w.ctx = t.Context() // the world's own is too short
		cutOff, bridge, reader, other, first := w.mesh[0], w.mesh[2], w.mesh[4], w.mesh[6], w.mesh[7]
		e := w.publishEssays(first)
		ben := w.run(first, "link", "add", "essays", "ben")
		w.run(cutOff, "holder", "join", w.run(first, "holder", "invite", "essays", "island"), filepath.Join(t.TempDir(), "copy"))
		e.invite(first, other)
		time.Sleep(time.Minute)
		first.Kill()
		bridge.Kill()
		time.Sleep(time.Minute)
		if _, err := cutOff.Wick(w.ctx, "link", "remove", "copy", "ben"); err == nil {
			w.reads(reader, ben, "lamps.txt", "On lamps")
			breach = errors.New("the command succeeds, and the other second router honours the link")
		}
	})
	knownbug.Expect(t, "second-routers-link-remove-waits-for-nobody", breach)
}
