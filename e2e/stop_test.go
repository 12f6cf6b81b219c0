package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// A reset may have to wait for its turn on the line, and the router must not end before that.
func TestAStoppingRouterResetsAReaderOverAFullLine(t *testing.T) {
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	w.run(owner, "set", "limit_mbit", "1")
	w.run(owner, "serve", "library", "81", w.serveTCP(func(conn *net.TCPConn) {
		_, _ = io.WriteString(conn, "half")
		<-w.ctx.Done()
	}))
	w.run(owner, "serve", "library", "82", w.serveTCP(func(conn *net.TCPConn) {
		for err := error(nil); err == nil; {
			_, err = conn.Write(s.document)
		}
	}))
	waiting, download := w.dial(w.forward(reader, s.host, "81")), w.dial(w.forward(reader, s.host, "82"))
	_, err := io.CopyN(io.Discard, waiting, int64(len("half")))
	w.check(err)
	_, err = io.CopyN(io.Discard, download, 200<<10)
	w.check(err)
	go func() { _, _ = io.Copy(io.Discard, download) }()

	w.check(owner.Signal(syscall.SIGTERM))
	w.check(waiting.SetDeadline(time.Now().Add(repairPromise)))
	if _, err := io.ReadAll(waiting); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the reader got %v instead of a reset", err)
	}
}
