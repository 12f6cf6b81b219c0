package control

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/network"
)

// listenerWith returns a listener whose one visitor has sent a text.
func listenerWith(t *testing.T, text string) Listener {
	dir := t.TempDir()
	socket, err := ListenSocket(network.Machine, dir)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		Serve(ctx, socket, hosting{t: t})
	}()
	t.Cleanup(func() { cancel(); <-stopped })
	l, err := NewClient(dir).Listen(ctx, "tcp", text, 80)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestWhatAProgramHasNotReadStaysInItsSocket(t *testing.T) {
	const text = "a note that the program begins to read"
	stream, err := listenerWith(t, text).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Abort()
	if _, err := io.ReadFull(stream, make([]byte, 10)); err != nil {
		t.Fatal(err)
	}
	raw, _ := stream.(*Conn).Conn.(syscall.Conn).SyscallConn()
	var waiting int
	for deadline := time.Now().Add(10 * time.Second); waiting < len(text)-10 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_ = raw.Control(func(fd uintptr) { waiting, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	if rest, err := io.ReadAll(stream); waiting < len(text)-10 || string(rest) != text[10:] {
		t.Errorf("%d bytes were in the socket, and the program then got %q, %v", waiting, rest, err)
	}
}

func TestAcceptingWithoutDescriptorsIsATemporaryFailure(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	l := listenerWith(t, "diary")
	var limit syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	_, err := l.Accept()
	_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	if !(&net.OpError{Op: "accept", Err: err}).Temporary() {
		t.Errorf("a web server would give up after %v", err)
	}
	if _, err := l.Accept(); err != nil {
		t.Error(err)
	}
}
