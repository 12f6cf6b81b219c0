package relay

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	headerWait     = 30 * time.Second
	idleWait       = 2 * time.Minute
	maxHeaderBytes = 64 << 10
)

// ServeHTTP answers requests on one connection until it is closed. A handler
// that gives up midway resets the connection: a response without a length
// would otherwise look complete.
func ServeHTTP(ctx context.Context, conn net.Conn, handler http.Handler) {
	one := &oneConn{Conn: conn, closed: make(chan struct{})}
	server := http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			finished := false
			defer func() {
				if !finished {
					one.Abort()
				}
			}()
			handler.ServeHTTP(w, r)
			finished = true
		}),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerWait,
		IdleTimeout:       idleWait,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(io.Discard, "", 0),
		// The built-in answer to "OPTIONS *" would show a visitor this machine's clock.
		DisableGeneralOptionsHandler: true,
	}
	_ = server.Serve(&oneListener{conn: one}) // always net.ErrClosed
}

// oneConn tells when it has been closed.
type oneConn struct {
	net.Conn
	closed chan struct{}
	once   sync.Once
}

func (c *oneConn) CloseWrite() error { return CloseWrite(c.Conn) }

func (c *oneConn) Close() error {
	defer c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (c *oneConn) Abort() {
	Abort(c.Conn)
	_ = c.Close()
}

// oneListener yields its connection, and ends when that is closed.
type oneListener struct {
	conn  *oneConn
	taken bool
}

func (l *oneListener) Accept() (net.Conn, error) {
	if !l.taken {
		l.taken = true
		return l.conn, nil
	}
	<-l.conn.closed
	return nil, net.ErrClosed
}

func (l *oneListener) Close() error   { return nil }
func (l *oneListener) Addr() net.Addr { return l.conn.LocalAddr() }
