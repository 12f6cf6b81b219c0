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
		const routers = 13 // so that most of any list of arbiters stays with the reader
		links := [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}
		for i := 5; i < routers; i++ {
			links = append(links, [2]int{i - 2, i}, [2]int{i - 1, i})
		}
		w := newWorld(t, routers, links)
		w.ctx = t.Context() // the world's own is too short
		cutOff, bridge, reader, other, first := w.mesh[0], w.mesh[2], w.mesh[4], w.mesh[6], w.mesh[routers-1]
		time.Sleep(time.Minute)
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
