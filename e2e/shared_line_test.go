package e2e

import (
	"io"
	"testing"
	"time"
)

// The download is longer than a piece of the copy. Its start would take 4 s of the holder's line.
func TestADownloadStartsWhileAFollowerCopies(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		l := newLibrary(t, 2, 1)
		l.put("larger.bin", string(film(2, 20<<20)))
		time.Sleep(20 * time.Second)
		v := l.view(l.reader, l.main)
		v.ask("/larger.bin")
		l.check(v.SetReadDeadline(time.Now().Add(repairPromise)))
		if n, err := io.CopyN(io.Discard, v.in, 400<<10); err != nil {
			t.Errorf("%d bytes came in %v: %v", n, repairPromise, err)
		}
	})
}
