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
	"time"
)

const (
	// Most connections are idle, and wait with a buffer that just holds a request.
	idleSize   = 4 << 10
	bufferSize = 16 << 10
	// drainWait is how long a connection that has stopped reading may go on
	// writing: what it sends may be the answer that explains why.
	drainWait = 30 * time.Second
	// lingerWait is how long a refused client has to hang up. RFC 1928 allows 10 s.
	lingerWait = 2 * time.Second
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Join copies both ways until both directions have ended, then closes both
// connections. An end is passed on as a half-close and a failure as a reset,
// so a download that was cut off never looks complete.
func Join(a, b net.Conn) {
	x, y := newSide(a), newSide(b)
	for _, conn := range []net.Conn{a, b} {
		// Both copies may be stuck on the other connection, and never find out.
		whenEvicted(conn, func() { Abort(a); Abort(b) })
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
	data     *remembering
	complete atomic.Bool // it was sent everything, and told so
}

func newSide(conn net.Conn) *side {
	if already, ok := conn.(guarded); ok {
		return &side{Conn: conn, data: already.remembering}
	}
	return &side{Conn: conn, data: remember(conn)}
}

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
			Disown(source.Conn)
			giveUp := time.Now().Add(drainWait)
			_, _ = s.SetReadDeadline(giveUp), source.SetWriteDeadline(giveUp)
			return
		}
		if errors.Is(err, io.EOF) {
			stopProbing(s.Conn, source.Conn)
			account(source.Conn, s.Conn)
			s.complete.Store(CloseWrite(s.Conn) == nil)
			GiveUpIfClosed(s.Conn, source.Conn)
			// Nobody reads source any more, so a silent s would hide its failure for ever.
			whenOver(source.Conn, func() { _ = s.SetReadDeadline(time.Now()) })
			return
		}
		if err != nil {
			source.close()
			passBreak(s.Conn, err)
			return
		}
	}
}

// copyOnce returns the read's error. With more, all went well and filled the buffer.
func (s *side) copyOnce(source *side, buffer []byte) (more, written bool, err error) {
	n, err := source.data.Read(buffer)
	written = n == 0 || s.write(buffer[:n])
	return written && err == nil && n == len(buffer), written, err
}

func (s *side) write(p []byte) bool {
	_, err := s.data.Write(p)
	return err == nil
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

// Linger ends a connection behind last words, and gives its other end time to hang up. Closing with bytes unread
// would reset the connection, which may destroy those words.
func Linger(conn net.Conn) {
	_ = conn.SetDeadline(time.Now().Add(lingerWait))
	_ = CloseWrite(conn)
	if n, _ := io.Copy(io.Discard, conn); n > 0 {
		Disown(conn)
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
			conn := Guard(conn)
			defer context.AfterFunc(ctx, func() { Abort(conn) })()
			handle(ctx, conn)
			_ = conn.Close()
		})
	}
}
