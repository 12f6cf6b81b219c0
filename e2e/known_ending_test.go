//go:build unix

package e2e

import (
	"io"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/mesh"
)

func TestAGoProgramReadsNoEndThatItsPeerHasNotWritten(t *testing.T) {
	long.Test(t)
	const request, answer = "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi"
	w, owner, reader := newPair(t)
	host := w.run(owner, "claim", "library")
	listener, err := mesh.Router{Dir: owner.Dir}.Listen(w.ctx, "tcp", "library:80")
	w.check(err)
	defer listener.Close()
	w.check(owner.AwaitReachable(w.ctx, host))
	client, server := w.connect(reader, listener)
	for _, step := range []struct {
		from io.Writer
		to   io.Reader
		text string
	}{{client, server, request}, {server, client, answer}} {
		_, err := io.WriteString(step.from, step.text)
		w.check(err)
		_, err = io.ReadFull(step.to, make([]byte, len(step.text)))
		w.check(err)
	}
	w.check(owner.Signal(syscall.SIGTERM))
	_, err = io.ReadAll(client)
	w.expectError("reading from a stopped router", err, mesh.ErrReset)
}
