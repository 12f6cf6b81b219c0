//go:build unix

package e2e

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestASiteOnAnOldDiskIsUpOnceAFollowerThatKeptUpIsBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, keptUp := range map[string]bool{"it has kept up": true, "it has missed an edit": false} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w, first, reader := newRing(t, 8)
			w.ctx = t.Context() // the world's own is too short
			attic, cellar, e := w.mesh[2], w.mesh[6], w.publishEssays(first)
			e.invite(first, attic)
			e.invite(first, cellar)
			early, late := cellar, attic
			if !keptUp {
				early, late = late, early
			}
			early.Kill()
			putBack := w.copyDisk(first)
			if !keptUp {
				e.put("lost.txt", "From the lost time")
			}
			w.inStep(first, late)
			late.Kill()
			first.Kill()
			putBack()
			e.put("new.txt", "New")
			time.Sleep(time.Minute)
			w.check(attic.Start(w.ctx))
			time.Sleep(time.Minute)
			if _, err := reader.Wick(w.ctx, "mirror", "http://"+e.main+"/lamps.txt", t.TempDir()); (err == nil) != keptUp {
				t.Errorf("the mirror ends with %v", err)
			}
			w.check(cellar.Start(w.ctx))
			time.Sleep(time.Minute)
			w.run(reader, "mirror", "http://"+e.main+"/lamps.txt", t.TempDir())
		})
	}
}
