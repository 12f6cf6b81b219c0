// Package server runs a handler of net/http on one connection, so that an answer which is given up ends in a reset.
package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

const (
	headerWait     = 30 * time.Second
	idleWait       = 2 * time.Minute
	maxHeaderBytes = 64 << 10
	// outageWait outlasts the outage that a session survives.
	outageWait = 4 * time.Minute
	// maxFields bounds a header. Once parsed, a field takes about 90 bytes, however short it is.
	maxFields = 500
)

var errLongHeader = errors.New("the header is too long")

// ServeHTTP answers requests on one connection until it is closed. A handler
// that gives up midway, or writes less than it has stated, resets the connection:
// a response that was cut must not end as a whole one does.
func ServeHTTP(ctx context.Context, conn net.Conn, handler http.Handler) {
	serveOne(ctx, conn, handler, nil)
}

func serveOne(ctx context.Context, conn net.Conn, handler http.Handler, t *target) {
	one := &oneConn{Wrapper: relay.Wrapper{Conn: conn}, target: t, closed: make(chan struct{}), free: make(chan struct{}, 1)}
	one.unbroken, one.noteBreak = context.WithCancel(ctx)
	defer one.noteBreak()
	server := http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			one.inHeader.Store(false)
			t.restore(r)
			finished := false
			defer func() {
				if !finished {
					one.Abort()
				} else if one.handedBack.Swap(false) {
					one.free <- struct{}{}
				}
			}()
			answer := &counted{ResponseWriter: w, bodiless: r.Method == http.MethodHead}
			handler.ServeHTTP(answer, r)
			if finished = true; IsCut(answer) {
				answer.Flush()
				one.Break()
			}
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew || state == http.StateIdle {
				one.awaitHeader()
			}
		},
		BaseContext:       func(net.Listener) context.Context { return context.WithValue(ctx, connKey{}, one) },
		ReadHeaderTimeout: headerWait,
		IdleTimeout:       idleWait,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(io.Discard, "", 0),
		// The built-in answer to "OPTIONS *" would show a visitor this machine's clock.
		DisableGeneralOptionsHandler: true,
	}
	one.free <- struct{}{}
	_ = server.Serve(oneListener{one}) // always net.ErrClosed
}

type connKey struct{}

// UntilBreak returns a context that ends if the connection of a request to ServeHTTP breaks. The request's own
// also ends at a half-close, after which a client still wants its answer.
func UntilBreak(r *http.Request) context.Context {
	if one, ok := r.Context().Value(connKey{}).(*oneConn); ok {
		return one.unbroken
	}
	return r.Context()
}

// oneConn is the connection that ServeHTTP serves. It tells when it has been closed.
type oneConn struct {
	relay.Wrapper
	closing atomic.Bool
	closed  chan struct{}

	unbroken  context.Context
	noteBreak func()

	inHeader  atomic.Bool
	begun     atomic.Bool  // some of that header has come
	lines     atomic.Int64 // read since the header began
	prolonged atomic.Int64 // by how much the wait for it has been

	target     *target
	unread     []byte // what a handler that took the connection over had read ahead
	handedBack atomic.Bool
	free       chan struct{} // holds a token while net/http is to take the connection up
}

func (c *oneConn) Read(p []byte) (n int, err error) {
	// net/http asks for more only while a header is unfinished, so no line of a body counts against it.
	if c.inHeader.Load() && c.lines.Load() > maxFields {
		return 0, errLongHeader
	}
	if c.target != nil && c.inHeader.Load() && !c.begun.Load() {
		c.escapeTarget()
	}
	if len(c.unread) > 0 {
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	} else {
		n, err = c.readNoting(p)
	}
	if c.inHeader.Load() {
		c.lines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
		c.begun.CompareAndSwap(false, !isBlank(p[:n]))
	}
	return n, err
}

// readNoting reads the connection itself, and notes a break.
func (c *oneConn) readNoting(p []byte) (int, error) {
	n, err := c.readPatiently(p)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.noteBreak()
	}
	return n, err
}

// isBlank reports whether text is only the empty lines that may come between requests.
func isBlank(text []byte) bool { return len(bytes.TrimLeft(text, "\r\n")) == 0 }

// readPatiently prolongs the wait for a request while that may be held up by an outage, for outageWait in all.
func (c *oneConn) readPatiently(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !c.inHeader.Load() || c.prolonged.Load() >= int64(outageWait) {
			return n, err
		}
		if !relay.OutOfTouch(c.Conn) {
			return n, err
		}
		c.prolonged.Add(int64(headerWait))
		_ = c.SetReadDeadline(time.Now().Add(headerWait))
	}
}

// awaitHeader says that the next bytes begin a request.
func (c *oneConn) awaitHeader() {
	c.lines.Store(0)
	c.prolonged.Store(0)
	c.begun.Store(false)
	c.inHeader.Store(true)
}

// handBack undoes a Hijack, once the handler has returned. The next request begins with unread.
func (c *oneConn) handBack(unread []byte) {
	c.unread = slices.Concat(unread, c.unread)
	c.handedBack.Store(true)
}

func (c *oneConn) Close() error {
	if c.inHeader.Load() && c.begun.Load() { // no handler has seen it
		relay.Disown(c.Conn)
	}
	err := c.Conn.Close()
	if !c.closing.Swap(true) {
		close(c.closed)
	}
	return err
}

func (c *oneConn) Abort() {
	relay.Abort(c.Conn)
	_ = c.Close()
}

func (c *oneConn) Break() {
	relay.Break(c.Conn)
	_ = c.Close()
}

// oneListener yields its connection whenever that is free, and ends when it is closed.
type oneListener struct{ conn *oneConn }

func (l oneListener) Accept() (net.Conn, error) {
	select {
	case <-l.conn.free:
		return l.conn, nil
	case <-l.conn.closed:
		return nil, net.ErrClosed
	}
}

func (l oneListener) Close() error   { return nil }
func (l oneListener) Addr() net.Addr { return l.conn.LocalAddr() }
