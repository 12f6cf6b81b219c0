package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestASecondRouterInAnIslandReportsNoRevocationThatAnotherLacks(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const routers = 13 // so that most of any list of arbiters stays with the other second router
		links := [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}
		for i := 5; i < routers; i++ {
			links = append(links, [2]int{i - 2, i}, [2]int{i - 1, i})
		}
		w := newWorld(t, routers, links)
		w.ctx = t.Context() // the world's own is too short
		cutOff, bridge, other, first := w.mesh[0], w.mesh[2], w.mesh[6], w.mesh[routers-1]
		time.Sleep(time.Minute)
		e := w.publishEssays(first)
		w.run(first, "link", "add", "essays", "ben")
		w.run(cutOff, "holder", "join", w.run(first, "holder", "invite", "essays", "island"), filepath.Join(t.TempDir(), "copy"))
		e.invite(first, other)
		time.Sleep(time.Minute)
		first.Kill()
		bridge.Kill()
		time.Sleep(time.Minute)
		(&office{world: w}).says(cutOff, 3, "1 of the others did not confirm", "link", "remove", "copy", "ben")
	})
}

func TestASecondRoutersRevocationSucceedsOnTheWordOfTheFirstOrOfEachOther(t *testing.T) {
	long.Test(t)
	for _, off := range []string{"none", "first", "other"} {
		inVirtualTimeAs(t, off, func(t testing.TB) {
			w, first, _ := newRing(t, 7)
			w.ctx = t.Context() // the world's own is too short
			second, other, e := w.mesh[1], w.mesh[2], w.publishEssays(first)
			w.run(first, "link", "add", "essays", "ben")
			w.run(second, "holder", "join", w.run(first, "holder", "invite", "essays", "attic"), filepath.Join(t.TempDir(), "copy"))
			e.invite(first, other)
			time.Sleep(time.Minute)
			switch off {
			case "first":
				first.Kill()
			case "other":
				other.Kill()
			}
			time.Sleep(time.Minute)
			(&office{world: w}).says(second, 0, "at any other second router", "link", "remove", "copy", "ben")
		})
	}
}
