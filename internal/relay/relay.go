// Package relay copies between two connections so that an end stays an end
// and a break stays a break.
package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const bufferSize = 16 << 10

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Join copies both ways until both directions have ended, then closes both
// connections. The end of one direction is passed on as a half-close. Any
// failure resets both, so that a cut-off download never looks complete.
func Join(a, b net.Conn) {
	done := make(chan bool, 1)
	go func() { done <- pour(b, a) }()
	clean := pour(a, b)
	if <-done && clean {
		_, _ = a.Close(), b.Close()
		return
	}
	Abort(a)
	Abort(b)
}

// pour copies one direction and reports whether it ended in good order.
func pour(to, from net.Conn) bool {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for {
		n, err := from.Read(buffer[:])
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				// What `to` sent before it stopped listening may be the answer
				// that explains why, so let the other direction drain it.
				_ = to.SetReadDeadline(time.Now().Add(drainWait))
				return false
			}
		}
		if errors.Is(err, io.EOF) {
			return CloseWrite(to) == nil
		}
		if err != nil {
			Abort(to)
			Abort(from)
			return false
		}
	}
}

const drainWait = 30 * time.Second

// CloseWrite half-closes a connection, or closes one that knows no better.
func CloseWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return conn.Close()
}

// Abort closes a connection so that its other end sees a reset.
func Abort(conn net.Conn) {
	switch conn := conn.(type) {
	case interface{ Abort() }:
		conn.Abort()
		return
	case *net.TCPConn:
		_ = conn.SetLinger(0)
	}
	_ = conn.Close()
}

// acceptPause is the wait after a failed accept, as when descriptors run out.
const acceptPause = 50 * time.Millisecond

// Accept runs handle on each connection, and closes it afterwards. When ctx
// ends it closes the listener, resets the connections and waits for handlers.
func Accept(ctx context.Context, listener net.Listener, handle func(context.Context, net.Conn)) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		handlers.Go(func() {
			defer context.AfterFunc(ctx, func() { Abort(conn) })()
			handle(ctx, conn)
			_ = conn.Close()
		})
	}
}
