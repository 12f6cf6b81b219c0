//go:build unix

package e2e

import (
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAMirrorThatTakesNothingFromAnOldDiskDoesNotSucceed(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 4)
		e, copied, saved := w.publishEssays(first), t.TempDir(), t.TempDir()
		restart := func(meanwhile func()) {
			time.Sleep(15 * time.Second)
			first.Kill()
			meanwhile()
			w.check(first.Start(w.ctx))
			time.Sleep(5 * time.Second)
		}
		w.run(reader, "mirror", e.main, copied)
		restart(func() { w.check(os.CopyFS(saved, os.DirFS(first.Dir))) })
		e.put("lamps.txt", "The second")
		w.run(reader, "mirror", e.main, copied)
		e.put("lamps.txt", "The third")
		restart(func() {
			w.check(os.RemoveAll(first.Dir))
			w.check(os.CopyFS(first.Dir, os.DirFS(saved)))
		})
		(&office{world: w}).says(reader, 4, "may be out of date", "mirror", e.main, copied)
		w.run(first, "confirm", "essays")
		w.run(reader, "mirror", e.main, copied)
		w.expectFiles(copied, map[string]string{"lamps.txt": "The third"})
	})
}
