package e2e

import (
	"io"
	"testing"
	"time"
)

// The download is longer than a piece of the copy. Its start would take 4 s of the holder's line, but a route
// may cross that line several times. So it is measured against what the copy gains meanwhile.
func TestADownloadStartsWhileAFollowerCopies(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		const start = 400 << 10
		l := newLibrary(t, 2, 1)
		l.ctx = t.Context() // the world's own is too short
		l.put("larger.bin", string(film(2, 20<<20)))
		time.Sleep(20 * time.Second)
		uncopied := func() int64 { return l.status(l.holders[1]).Follows[0].BytesLeft }
		for uncopied() > 17<<20 { // until then the copy is a short transfer, and goes first
			time.Sleep(time.Second)
		}
		before, v := uncopied(), l.view(l.reader, l.main)
		v.ask("/larger.bin")
		for part := range 4 {
			l.check(v.SetReadDeadline(time.Now().Add(repairPromise)))
			if n, err := io.CopyN(io.Discard, v.in, start/4); err != nil {
				t.Fatalf("%d bytes of part %d came in %v: %v", n, part, repairPromise, err)
			}
		}
		if copied := before - uncopied(); before == 0 || copied > 5*start {
			t.Errorf("meanwhile the copy has gained %d of %d bytes", copied, before)
		}
	})
}
