package e2e

import (
	"io"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// The download is longer than a piece of the copy. Its start would take 4 s of the holder's line, but a route
// may cross that line several times. So it is also measured against what the copy gains meanwhile.
func TestADownloadStartsWhileAFollowerCopies(t *testing.T) {
	long.Test(t)
	const size, start = 20 << 20, 400 << 10
	for name, lead := range map[string]int64{"early": 0, "after three pieces": 3 << 20} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			l := newLibrary(t, 2, 1)
			l.ctx = t.Context() // the world's own is too short
			l.put("larger.bin", string(film(2, size)))
			time.Sleep(20 * time.Second)
			uncopied := func() int64 { return l.status(l.holders[1]).Follows[0].BytesLeft }
			for uncopied() > size-lead {
				time.Sleep(time.Second)
			}
			before, began, v := uncopied(), time.Now(), l.view(l.reader, l.main)
			v.ask("/larger.bin")
			for part := range 4 {
				l.check(v.SetReadDeadline(time.Now().Add(repairPromise)))
				if n, err := io.CopyN(io.Discard, v.in, start/4); err != nil {
					t.Fatalf("%d bytes of part %d came in %v: %v", n, part, repairPromise, err)
				}
			}
			took := time.Since(began)
			if copied := before - uncopied(); before == 0 || copied > 5*start {
				t.Errorf("meanwhile the copy has gained %d of %d bytes", copied, before)
			}
			first, second := l.status(l.holders[0]).Counters, l.status(l.holders[1]).Counters
			if crossesOnce := first.ReceivedBytes < first.SentBytes/4 && second.SentBytes < first.SentBytes/2; crossesOnce && took > repairPromise {
				t.Errorf("it took %v", took)
			}
		})
	}
}
