package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

const signedText = "---\nauthor: Ada Quill\n---\nSigned"

func TestAnUndoEndsOnlyOnceAFollowerThatIsOffIsStopped(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		signed := filepath.Join(e.folder, "signed.md")
		e.put("signed.md", signedText)
		w.run(first, "allow", signed)
		e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		w.run(first, "allow", "--undo", signed)
		first.Kill()
		w.check(second.Start(w.ctx))
		if got, err := reader.Get(w.ctx, "socks5h", "http://"+e.main+"/signed.md"); err == nil {
			t.Errorf("readers get %q", got)
		}
	})
}

func TestAnUndoFailsWhileOnlyAFollowerThatIsOffHasTheFile(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		w.run(first, "allow", "--always", e.folder)
		e.invite(first, second)
		w.inStep(first, second)
		putBack := w.copyDisk(first)
		e.put("signed.md", signedText)
		w.inStep(first, second)
		second.Kill()
		first.Kill()
		w.check(os.Remove(filepath.Join(e.folder, "signed.md")))
		putBack()
		w.fails(first, "may still serve", "allow", "--undo", e.folder)
		w.check(second.Start(w.ctx))
		w.run(first, "allow", "--undo", e.folder)
	})
}
