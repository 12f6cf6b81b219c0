package control

import (
	"context"
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

func TestARouterWithoutASocketIsNotTakenForStopped(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	unlock, err := dir.LockRouter()
	if err != nil {
		t.Fatal(err)
	}
	client := NewClient(dir.Path(""))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := client.Reload(ctx); err == nil || errors.Is(err, ErrNotRunning) {
		t.Errorf("while the lock is held: %v", err)
	}
	unlock()
	if err := client.Reload(t.Context()); !errors.Is(err, ErrNotRunning) {
		t.Errorf("once it is free: %v", err)
	}
}

// fullDisk has no room for a socket's file, until it is told otherwise.
type fullDisk struct {
	network.Network
	hasRoom bool
}

func (d *fullDisk) Listen(ctx context.Context, config net.ListenConfig, kind, address string) (net.Listener, error) {
	if !d.hasRoom {
		return nil, &net.OpError{Op: "listen", Err: syscall.ENOSPC}
	}
	return d.Network.Listen(ctx, config, kind, address)
}

func TestASocketForWhichTheDiskHasNoRoomIsMadeOnceItHas(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a full disk has another error there")
	}
	dir, sockets := t.TempDir(), &fullDisk{Network: network.Machine}
	socket, err := ListenSocket(sockets, dir)
	if err != nil || !socket.Lost() {
		t.Fatal("the router would not start, or not try again:", err)
	}
	defer socket.Close()
	accepted := make(chan error, 1)
	go func() {
		conn, err := socket.Accept()
		if err == nil {
			err = conn.Close()
		}
		accepted <- err
	}()
	sockets.hasRoom = true
	if err := socket.Renew(); err != nil {
		t.Fatal(err)
	}
	conn, err := dialSocket(t.Context(), sockets, dir)
	if err = errors.Join(err, <-accepted); err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
