package e2e

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func TestARouterOutOfDescriptorsSaysSoAndObeysCommands(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	const limit = 80
	// Idle visitors fill the owner, and then idle clients fill the reader.
	for _, c := range []struct {
		full     *localmesh.Router
		greeting string
	}{{owner, "CONNECT " + s.host + ":80 HTTP/1.1\r\nHost: x\r\n\r\n"}, {reader, ""}} {
		status, err := c.full.Status(w.ctx)
		w.check(err)
		w.check(unix.Prlimit(status.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		var idle []net.Conn
		for range 2 * limit {
			if conn, err := net.Dial("tcp", reader.Proxy); err == nil {
				_, _ = conn.Write([]byte(c.greeting))
				idle = append(idle, conn)
			}
		}
		// The status tells of a shortage as it begins, and the log of the first refusal.
		w.check(c.full.Await(w.ctx, func(s control.Status) bool {
			return strings.Contains(strings.Join(s.Problems, ""), "file descriptors") && strings.Contains(c.full.Log(), "file descriptors")
		}))
		w.run(c.full, "nickname", "add", "library", s.host)
		if n := strings.Count(c.full.Log(), "file descriptors"); n != 1 {
			t.Errorf("the shortage was logged %d times", n)
		}
		for _, conn := range idle {
			conn.Close()
		}
		w.check(c.full.Await(w.ctx, func(s control.Status) bool { return len(s.Problems) == 0 }))
		w.fetch(reader, s)
	}
}
