package relay

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// verdictWait is how long an end of file waits for a write under way.
	// After a break that write fails at once.
	verdictWait = time.Second
	// stallWait is how long a reset waits behind bytes that the other end does not take. It may be stuck in a write of its own.
	stallWait = 2 * time.Second
)

// remembering is a connection that never ends in good order after a break. Linux reports
// one only once, to whichever read or write asks first. Later reads see an end of file.
type remembering struct {
	net.Conn
	writing chan struct{} // holds a token during a Write
	broken  atomic.Bool
}

func remember(conn net.Conn) *remembering {
	return &remembering{Conn: conn, writing: make(chan struct{}, 1)}
}

func (c *remembering) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	n, err := c.Conn.Write(p)
	c.note(err)
	return n, err
}

func (c *remembering) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.note(err)
	if errors.Is(err, io.EOF) {
		c.awaitWrite()
		if c.broken.Load() {
			err = syscall.ECONNRESET
		}
	}
	return n, err
}

// note passes over EPIPE, which follows an orderly end.
func (c *remembering) note(err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EPIPE {
		c.broken.Store(true)
	}
}

func (c *remembering) awaitWrite() {
	select {
	case c.writing <- struct{}{}:
	default: // most connections need no timer
		select {
		case c.writing <- struct{}{}:
		case <-time.After(verdictWait):
			return
		}
	}
	<-c.writing
}

// Abort closes a connection so that its other end sees a reset.
func Abort(conn net.Conn) {
	if conn, ok := Guard(conn).(interface{ Abort() }); ok {
		conn.Abort()
		return
	}
	_ = conn.Close()
}

// Break is Abort, but the reset follows what has been written. That may be the answer that explains it.
func Break(conn net.Conn) {
	if conn, ok := Guard(conn).(interface{ Break() }); ok {
		conn.Break()
		return
	}
	Abort(conn)
}

// passBreak resets conn, whose source has failed. If it was this process that gave the source up, as when
// a site is withdrawn, nothing more is delivered.
func passBreak(conn net.Conn, cause error) {
	if errors.Is(cause, net.ErrClosed) || errors.Is(cause, os.ErrDeadlineExceeded) {
		Abort(conn)
	} else {
		Break(conn)
	}
}

// Guard makes a TCP connection end in a reset unless Close is called. If the
// process is killed, the system would otherwise send an orderly end. It also
// remembers a break that comes before the connection is given to Join.
func Guard(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	_ = tcp.SetLinger(0)
	keepPace(tcp)
	return guarded{remember(Quiet(tcp)), tcp}
}

type guarded struct {
	*remembering
	tcp *net.TCPConn
}

func (c guarded) NetConn() net.Conn { return c.tcp }

func (c guarded) CloseWrite() error { return c.tcp.CloseWrite() }

func (c guarded) Abort() { _ = c.tcp.Close() }

// Break waits, since a reset makes the system drop what it has not delivered.
func (c guarded) Break() {
	defer c.Abort()
	begun := time.Now()
	for left, moved := undelivered(c.tcp), begun; left > 0 && time.Since(moved) < stallWait && time.Since(begun) < drainWait; {
		time.Sleep(time.Millisecond + time.Since(moved)/4)
		if now := undelivered(c.tcp); now != left {
			left, moved = now, time.Now()
		}
	}
}

func (c guarded) Close() error {
	_ = c.tcp.SetLinger(-1)
	return c.tcp.Close()
}
