//go:build unix

package e2e

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASiteOnAnOldDiskIsUpOnceOneFollowerIsBack(t *testing.T) {
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 8)
		w.ctx = t.Context() // the world's own is too short
		attic, cellar, e := w.mesh[2], w.mesh[6], w.publishEssays(first)
		e.invite(first, attic)
		e.invite(first, cellar)
		cellar.Kill()
		putBack := w.copyDisk(first)
		w.inStep(first, attic)
		attic.Kill()
		first.Kill()
		putBack()
		e.put("new.txt", "New")
		time.Sleep(time.Minute)
		w.check(attic.Start(w.ctx))
		time.Sleep(time.Minute)
		_, breach = reader.Wick(w.ctx, "mirror", "http://"+e.main+"/lamps.txt", t.TempDir())
		w.check(cellar.Start(w.ctx))
		time.Sleep(time.Minute)
		w.run(reader, "mirror", "http://"+e.main+"/lamps.txt", t.TempDir())
	})
	knownbug.Expect(t, "old-disk-waits-for-every-follower", breach)
}
