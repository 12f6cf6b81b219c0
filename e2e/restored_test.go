//go:build unix

package e2e

import (
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestARestoredRouterSaysWhatItLeavesToOthers(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, lost, reader := newRing(t, 6)
		o, second, heir := &office{world: w}, w.mesh[2], w.mesh[4]
		e := w.publishEssays(lost)
		e.invite(lost, second)
		backup, key := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
		w.run(lost, "backup", backup, "--key-file", key)
		later := w.run(lost, "claim", "letters")
		o.says(heir, 0, "ok    link", "doctor", later)
		lost.Kill()
		o.says(heir, 1, "FAIL  link", "doctor", later)

		w.run(heir, "restore", backup, "--key-file", key)
		o.says(heir, 0, "on this router only", "unpublish", "essays")
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		o.says(heir, 0, "Not rekeyed: 1 further site", "rekey", "--all")
		w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
		if text, err := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+e.main+"/lamps.txt"); err == nil {
			t.Errorf("a reader still gets %q", text)
		}
	})
}
