package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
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
		var breach error
		if n, err := io.CopyN(io.Discard, v.in, 400<<10); errors.Is(err, os.ErrDeadlineExceeded) {
			breach = fmt.Errorf("%d bytes came in %v", n, repairPromise)
		} else {
			l.check(err)
		}
		knownbug.Unsteady(t, "download-waits-behind-copy", breach)
	})
}
