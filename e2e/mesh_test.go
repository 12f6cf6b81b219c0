package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/mesh"
)

// listen claims a block and publishes its port 7 from this process.
func (w *world) listen(owner *localmesh.Router, network string) net.Listener {
	host := w.run(owner, "claim", "library")
	listener, err := mesh.Router{Dir: owner.Dir}.Listen(w.ctx, network, "Library:7")
	w.check(err)
	w.Cleanup(func() { listener.Close() })
	if listener.Addr().String() != host+":7" {
		w.Fatalf("listening at %s, not on %s", listener.Addr(), host)
	}
	w.check(owner.AwaitReachable(w.ctx, host))
	return listener
}

func (w *world) connect(reader *localmesh.Router, listener net.Listener) (client, server net.Conn) {
	client, err := mesh.Router{Dir: reader.Dir}.Dial(w.ctx, listener.Addr().Network(), listener.Addr().String())
	w.check(err)
	server, err = listener.Accept()
	w.check(err)
	w.Cleanup(func() { client.Close(); server.Close() })
	w.check(errors.Join(client.SetDeadline(time.Now().Add(patience)), server.SetDeadline(time.Now().Add(patience))))
	return client, server
}

func (w *world) expectError(what string, err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func TestGoProgramsOverTCP(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	listener := w.listen(owner, "tcp")
	client, server := w.connect(reader, listener)
	if from := server.RemoteAddr().String(); from != "anonymous:0" {
		t.Errorf("the visitor is from %s", from)
	}

	w.check(client.SetReadDeadline(time.Now()))
	_, err := client.Read(make([]byte, 1))
	w.expectError("a read past its deadline", err, os.ErrDeadlineExceeded)
	w.check(client.SetReadDeadline(time.Now().Add(patience)))

	_, err = io.WriteString(client, "question")
	w.check(errors.Join(err, client.(interface{ CloseWrite() error }).CloseWrite()))
	question, err := io.ReadAll(server)
	w.check(err)
	_, err = io.WriteString(server, "answer to "+string(question))
	w.check(errors.Join(err, server.Close()))
	if answer, err := io.ReadAll(client); err != nil || string(answer) != "answer to question" {
		t.Errorf("got %q, %v", answer, err)
	}

	client, _ = w.connect(reader, listener)
	w.check(listener.Close())
	_, err = listener.Accept()
	w.expectError("accepting after Close", err, net.ErrClosed)
	readers := mesh.Router{Dir: reader.Dir}
	_, err = readers.Dial(w.ctx, "tcp", listener.Addr().String())
	w.expectError("a closed listener's port", err, mesh.ErrRefused)
	_, err = readers.Dial(w.ctx, "tcp", "example.test:80")
	w.expectError("an ordinary name", err, mesh.ErrBadHost)
	if _, err = readers.Listen(w.ctx, "tcp", "library:7"); err == nil || !strings.Contains(err.Error(), "wick claim") {
		t.Errorf("listening on another's block: %v", err)
	}

	reader.Kill()
	_, err = io.ReadAll(client)
	w.expectError("reading through a dead router", err, mesh.ErrReset)
	_, err = readers.Dial(w.ctx, "tcp", listener.Addr().String())
	w.expectError("dialling through a dead router", err, mesh.ErrNotRunning)
}

func TestGoProgramsOverUDP(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	client, server := w.connect(reader, w.listen(owner, "udp"))
	datagrams := []string{"one", "", strings.Repeat("three", 10000)}
	for _, datagram := range datagrams {
		_, err := io.WriteString(client, datagram)
		w.check(err)
	}
	got := make([]byte, 1<<16)
	for _, want := range datagrams {
		if n, err := server.Read(got); err != nil || string(got[:n]) != want {
			t.Fatalf("got %d bytes for %d: %v", n, len(want), err)
		}
	}
}
