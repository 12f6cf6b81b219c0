package relay

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// verdictWait is how long an end of file waits for a write under way.
// After a break that write fails at once.
const verdictWait = time.Second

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
		if c.awaitWrite(); c.broken.Load() {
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

// Guard makes a TCP connection end in a reset unless Close is called. If the
// process is killed, the system would otherwise send an orderly end. It also
// remembers a break that comes before the connection is given to Join.
func Guard(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	_ = tcp.SetLinger(0)
	return guarded{remember(Quiet(tcp)), tcp}
}

type guarded struct {
	*remembering
	tcp *net.TCPConn
}

func (c guarded) CloseWrite() error { return c.tcp.CloseWrite() }

func (c guarded) Abort() { _ = c.tcp.Close() }

func (c guarded) Close() error {
	_ = c.tcp.SetLinger(-1)
	return c.tcp.Close()
}
