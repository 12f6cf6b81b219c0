package program

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

func TestVisitorsWaitForRoomAtABusyUnixSocket(t *testing.T) {
	listener := listen(t, "unix", filepath.Join(t.TempDir(), "s"))
	raw, err := listener.(*net.UnixListener).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { check(t, syscall.Listen(int(fd), 0)) })) // a queue of one
	p := local(home.Service{Port: 80, Target: home.SocketPrefix + listener.Addr().String()})
	first, err := p.Connect(t.Context(), Visitor{})
	check(t, err)
	defer first.Close()
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := p.Connect(brief, Visitor{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with the queue full: %v", err)
	}
	time.AfterFunc(20*time.Millisecond, func() {
		if conn, err := listener.Accept(); err == nil {
			conn.Close()
		}
	})
	second, err := p.Connect(t.Context(), Visitor{})
	check(t, err)
	second.Close()
}
