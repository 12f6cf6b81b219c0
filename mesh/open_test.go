package mesh

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/network"
)

// echoRouter echoes on port 7 and refuses the others. It says nothing before it has been written to, so Dial gives up on it.
type echoRouter struct{ control.Router }

func (echoRouter) Dial(context.Context, string, string, uint16) (control.Stream, error) {
	return nil, control.ErrUnreachable
}

func (echoRouter) Open(_ context.Context, _ string, port uint16) (control.Stream, error) {
	near, far := net.Pipe()
	return echo{near, far, port != 7}, nil
}

type echo struct {
	net.Conn
	far     net.Conn
	refused bool
}

func (e echo) Read(p []byte) (int, error) {
	if e.refused {
		return 0, control.ErrRefused
	}
	return e.Conn.Read(p)
}

func (e echo) Write(p []byte) (int, error) { return e.far.Write(p) }
func (e echo) CloseWrite() error           { return e.far.Close() }
func (e echo) Abort()                      { e.Close() }

func TestOpenDoesNotWaitForTheSite(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("WICK_DIR", dir)
	socket, err := control.ListenSocket(network.Machine, dir)
	if err != nil {
		t.Fatal(err)
	}
	var router sync.WaitGroup
	router.Go(func() { control.Serve(t.Context(), socket, echoRouter{}) })
	t.Cleanup(router.Wait)
	open := func(address string) net.Conn {
		conn, err := Open(t.Context(), "tcp", address)
		if err != nil {
			t.Fatalf("%s: %v", address, err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}

	conn := open("library.wick:7")
	_, err = io.WriteString(conn, "question")
	if err := errors.Join(err, conn.(interface{ CloseWrite() error }).CloseWrite()); err != nil {
		t.Fatal(err)
	}
	if answer, err := io.ReadAll(conn); err != nil || string(answer) != "question" {
		t.Errorf("got %q, %v", answer, err)
	}
	if _, err := open("library.wick:8").Read(make([]byte, 1)); !errors.Is(err, ErrRefused) {
		t.Errorf("the first read from a closed port: %v", err)
	}
	if _, err := Open(t.Context(), "udp", "library.wick:7"); !errors.Is(err, ErrUnreachable) {
		t.Errorf("on udp, which waits: %v", err)
	}
}
