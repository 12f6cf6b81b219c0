package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// The second router is on the larger side of a split, where it serves alone.
func TestARevocationSucceedsOnlyOnceNoSecondRouterCanHonourTheLink(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		links := [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 6}, {6, 7}, {7, 8}, {8, 3}, {3, 6}}
		w := newWorld(t, 9, links)
		w.ctx = t.Context()
		first, bridge, second := w.mesh[0], w.mesh[2], w.mesh[7]
		e := w.publishEssays(first)
		for _, reader := range []string{"ben", "cy"} {
			w.run(first, "link", "add", "essays", reader)
		}
		e.invite(first, second)
		time.Sleep(time.Minute)

		bridge.Kill()
		time.Sleep(time.Minute)
		if out, err := first.Output(w.ctx, "link", "remove", "essays", "ben"); err == nil || !strings.Contains(fmt.Sprint(out, err), "steadiest routers are out of reach") {
			t.Errorf("in a split, the command says %s, %v", out, err)
		}
		isWarnedOf := func() bool {
			out, err := first.Output(w.ctx, "doctor")
			return strings.Contains(strings.Join(strings.Fields(fmt.Sprint(out, err)), " "), "may still honour a link")
		}
		if !isWarnedOf() {
			t.Error("the doctor does not warn")
		}

		second.Kill()
		w.check(bridge.Start(w.ctx))
		time.Sleep(time.Minute)
		began := time.Now()
		w.run(first, "link", "remove", "essays", "cy")
		if took := time.Since(began); took > 15*time.Second || isWarnedOf() {
			t.Errorf("with the second router off, the command takes %v, or the doctor still warns", took)
		}
	})
}
