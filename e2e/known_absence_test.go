//go:build unix

package e2e

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAMirrorCannotTellThatTheFirstRouterIsOff(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		e := w.publishEssays(first)
		e.invite(first, w.mesh[2])
		w.run(reader, "mirror", e.main, t.TempDir())
		first.Kill()
		time.Sleep(time.Minute)
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		_, breach = reader.Wick(w.ctx, "mirror", e.main, t.TempDir())
	})
	knownbug.Expect(t, "readers-see-a-holder-go-off", breach)
}
