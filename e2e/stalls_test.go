package e2e

import (
	"bufio"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestOnlyDownloadsThatNobodyReadsMakeRoom(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const downloads, mostStalled = 100, 85
	for name, c := range map[string]struct {
		reads bool
		stay  int64
	}{"a full link": {true, downloads}, "paused readers": {false, mostStalled}} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w, owner, reader := newPair(t)
			host := w.run(owner, "claim", "library", "--legs", "0")
			var open atomic.Int64
			w.run(owner, "serve", "library", "80", w.serveTCP(func(conn tcpConn) {
				if line, _ := bufio.NewReader(conn).ReadString('\n'); line != "film\n" {
					return
				}
				open.Add(1)
				defer open.Add(-1)
				for piece, err := make([]byte, 16<<10), error(nil); err == nil; {
					_, err = conn.Write(piece)
				}
			}))
			if c.reads {
				w.run(owner, "set", "limit_mbit", "1")
			}
			address, end := w.forward(reader, host, "80"), time.Now().Add(100*time.Second)
			var reading sync.WaitGroup
			for range downloads {
				conn := w.dial(address)
				_, err := io.WriteString(conn, "film\n")
				w.check(errors.Join(err, conn.SetDeadline(end)))
				if c.reads {
					reading.Go(func() {
						if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
							t.Errorf("a download ended with %v", err)
						}
					})
				}
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Until(end))
			reading.Wait()
			if open.Load() != c.stay {
				t.Errorf("%d downloads are left", open.Load())
			}
		})
	}
}
