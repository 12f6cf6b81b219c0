// Package proxy lets ordinary programs reach the mesh: SOCKS5 and HTTP on one
// port. It has no way to reach anything else, and never asks DNS.
package proxy

import (
	"bufio"
	"context"
	"crypto/subtle"
	"net"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

// handshakeWait is how long a client may take to say what it wants.
const handshakeWait = 30 * time.Second

// Open starts a TCP connection across the mesh. It may return before the other
// end has answered; a refusal is then the error of the first Read.
type Open func(ctx context.Context, host string, port uint16) (control.Stream, error)

// A Proxy is a way into the mesh.
type Proxy struct {
	Open   Open
	Expand discreet.Expand
	// Password, unless empty, is demanded of every client. Any user name goes with it.
	Password string
}

// Serve answers clients on listener, until ctx ends.
func (p Proxy) Serve(ctx context.Context, listener net.Listener) {
	relay.Accept(ctx, listener, p.serveClient)
}

// serveClient tells the protocols apart by their first byte.
func (p Proxy) serveClient(ctx context.Context, conn net.Conn) {
	c := &readAhead{Conn: conn, in: bufio.NewReaderSize(conn, 512)}
	_ = c.SetReadDeadline(time.Now().Add(handshakeWait))
	first, err := c.in.Peek(1)
	ctx = stream.WithVisit(ctx, "proxy "+relay.Caller(conn))
	switch {
	case err != nil:
	case first[0] == socksVersion:
		p.serveSOCKS(ctx, c)
	case first[0] == socks4Version:
		c.refuse(socks4Refusal)
	default:
		server.ServeProxy(ctx, c, p)
	}
}

func (p Proxy) admits(password string) bool {
	return p.Password == "" || subtle.ConstantTimeCompare([]byte(password), []byte(p.Password)) == 1
}

// readAhead is a connection whose first bytes were read ahead.
type readAhead struct {
	net.Conn
	in *bufio.Reader
}

func (c *readAhead) Read(p []byte) (int, error) { return c.in.Read(p) }
func (c *readAhead) NetConn() net.Conn          { return c.Conn }
func (c *readAhead) CloseWrite() error          { return relay.CloseWrite(c.Conn) }
func (c *readAhead) Abort()                     { relay.Abort(c.Conn) }
func (c *readAhead) Break()                     { relay.Break(c.Conn) }

// refuse sends last words, which are too few to block.
func (c *readAhead) refuse(answer []byte) {
	_, _ = c.Write(answer)
	relay.Linger(c)
}
