// Package relay copies between two connections so that an end stays an end
// and a break stays a break.
package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Most connections are idle, and wait with a buffer that just holds a request.
	idleSize   = 4 << 10
	bufferSize = 16 << 10
	// drainWait is how long a connection that has stopped reading may go on
	// writing: what it sends may be the answer that explains why.
	drainWait = 30 * time.Second
	// verdictWait is how long an end of file waits for a write under way.
	// After a reset that write fails at once.
	verdictWait = time.Second
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Join copies both ways until both directions have ended, then closes both
// connections. An end is passed on as a half-close and a failure as a reset,
// so a download that was cut off never looks complete.
func Join(a, b net.Conn) {
	x, y := newSide(a), newSide(b)
	for _, conn := range []net.Conn{a, b} {
		// Both copies may be stuck on the other connection, and never find out.
		if watched, ok := conn.(interface{ WhenEvicted(func()) }); ok {
			watched.WhenEvicted(func() { Abort(a); Abort(b) })
		}
	}
	var back sync.WaitGroup
	back.Go(func() { x.fillFrom(y) })
	y.fillFrom(x)
	back.Wait()
	x.close()
	y.close()
}

type side struct {
	net.Conn
	writing  chan struct{} // holds a token during a Write; guards reset
	reset    bool          // a Write failed because the other end broke off
	complete atomic.Bool   // it was sent everything, and told so
}

func newSide(conn net.Conn) *side { return &side{Conn: conn, writing: make(chan struct{}, 1)} }

func (s *side) fillFrom(source *side) {
	for idle := make([]byte, idleSize); ; {
		more, written, err := s.copyOnce(source, idle)
		if more {
			buffer := buffers.Get().(*[bufferSize]byte)
			for more {
				more, written, err = s.copyOnce(source, buffer[:])
			}
			buffers.Put(buffer)
		}
		if !written {
			giveUp := time.Now().Add(drainWait)
			_, _ = s.SetReadDeadline(giveUp), source.SetWriteDeadline(giveUp)
			return
		}
		if errors.Is(err, io.EOF) && source.trulyEnded() {
			s.complete.Store(CloseWrite(s.Conn) == nil)
			// Nobody reads source any more, so a silent s would hide its failure for ever.
			if watched, ok := source.Conn.(interface{ WhenOver(func()) }); ok {
				watched.WhenOver(func() { _ = s.SetReadDeadline(time.Now()) })
			}
			return
		}
		if err != nil {
			s.close()
			source.close()
			return
		}
	}
}

// copyOnce returns the read's error. With more, all went well and filled the buffer.
func (s *side) copyOnce(source *side, buffer []byte) (more, written bool, err error) {
	n, err := source.Read(buffer)
	written = n == 0 || s.write(buffer[:n])
	return written && err == nil && n == len(buffer), written, err
}

func (s *side) write(p []byte) bool {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	_, err := s.Write(p)
	s.reset = errors.Is(err, syscall.ECONNRESET)
	return err == nil
}

// trulyEnded judges an end of file. Linux reports a reset only once: if a
// Write was told, Read sees what looks like an orderly end.
func (s *side) trulyEnded() bool {
	select {
	case s.writing <- struct{}{}:
	default: // most connections need no timer
		select {
		case s.writing <- struct{}{}:
		case <-time.After(verdictWait):
			return true
		}
	}
	defer func() { <-s.writing }()
	return !s.reset
}

func (s *side) close() {
	if s.complete.Load() {
		_ = s.Close()
	} else {
		Abort(s.Conn)
	}
}

// CloseWrite half-closes a connection, or closes one that knows no better.
func CloseWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return conn.Close()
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
// process is killed, the system would otherwise send an orderly end.
func Guard(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	_ = tcp.SetLinger(0)
	return guarded{tcp}
}

type guarded struct{ *net.TCPConn }

func (c guarded) Abort() { _ = c.TCPConn.Close() }

func (c guarded) Close() error {
	_ = c.SetLinger(-1)
	return c.TCPConn.Close()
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
			conn := Guard(conn)
			defer context.AfterFunc(ctx, func() { Abort(conn) })()
			handle(ctx, conn)
			_ = conn.Close()
		})
	}
}
