package memnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

const (
	// window is how much one direction of a connection holds.
	window = 256 << 10
	// connectWait is when Linux gives up on a host that does not answer.
	connectWait = 127 * time.Second
)

type listener struct {
	endpoint
	at      netip.AddrPort
	pending []*Conn
}

// Listen implements network.Network. A Unix socket is a file that has the address of a TCP port.
func (p *Process) Listen(_ context.Context, _ net.ListenConfig, kind, address string) (net.Listener, error) {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	path := address
	if kind == "unix" {
		address = "127.0.0.1:0"
	}
	at, err := bind(p, p.machine.listeners, address)
	if err == nil && kind == "unix" {
		err = os.WriteFile(path, []byte(at.String()), 0o600)
	}
	if err != nil {
		return nil, err
	}
	l := &listener{at: at}
	l.register(p, l, net.TCPAddrFromAddrPort(at), nil)
	p.machine.listeners[at] = l
	return l, nil
}

func (l *listener) Addr() net.Addr { return l.local }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if err := l.await("accept", &l.reading, func() bool { return len(l.pending) > 0 }); err != nil {
		return nil, err
	}
	c := l.pending[0]
	l.pending = l.pending[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.destroy()
	return nil
}

func (l *listener) destroy() {
	if l.closed {
		return
	}
	l.unregister(l)
	delete(l.process.machine.listeners, l.at)
	for _, c := range l.pending {
		c.destroy()
	}
}

// Dial implements network.Network.
func (p *Process) Dial(ctx context.Context, dialer net.Dialer, kind, address string) (net.Conn, error) {
	if kind == "unix" {
		port, err := os.ReadFile(address)
		if err != nil {
			return nil, err
		}
		address = string(port)
	}
	to, err := parse(address)
	if err != nil {
		return nil, err
	}
	from := localhost
	if local, ok := dialer.LocalAddr.(interface{ AddrPort() netip.AddrPort }); ok && local.AddrPort().Addr().IsValid() {
		from = local.AddrPort().Addr().Unmap()
	}
	if kind == "udp" {
		return p.openUDP(netip.AddrPortFrom(from, 0).String(), to)
	}
	if conn, err := p.connect(from, to); conn != nil || err != nil {
		return conn, err
	}
	if dialer.Timeout == 0 {
		dialer.Timeout = connectWait
	}
	select {
	case <-ctx.Done():
		return nil, failure("dial", ctx.Err())
	case <-time.After(dialer.Timeout):
		return nil, failure("dial", os.ErrDeadlineExceeded)
	}
}

// DialContext is Dial for an http.Transport.
func (p *Process) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	return p.Dial(ctx, net.Dialer{}, kind, address)
}

// connect returns nothing if no answer comes.
func (p *Process) connect(from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	p.machine.mu.Lock()
	defer p.machine.mu.Unlock()
	l := find(p.machine.listeners, to)
	switch {
	case p.killed:
		return nil, failure("dial", net.ErrClosed)
	case l == nil:
		return nil, failure("dial", syscall.ECONNREFUSED)
	case to.Addr() != localhost && (p.cutOff || l.process.cutOff):
		return nil, nil
	}
	near, far := &Conn{}, &Conn{}
	caller, called := net.TCPAddrFromAddrPort(p.machine.freePort(from)), net.TCPAddrFromAddrPort(to)
	near.register(p, near, caller, called)
	far.register(l.process, far, called, caller)
	near.peer, far.peer = far, near
	l.pending = append(l.pending, far)
	l.changed.Broadcast()
	return near, nil
}

// A Conn is one end of a TCP connection. As on Linux, it can be half closed, what has arrived can be read
// before a reset, and closing with bytes unread resets it.
type Conn struct {
	endpoint
	peer    *Conn
	unread  bytes.Buffer
	ended   bool // the peer will write no more
	reset   bool
	inWrite bool
}

func (c *Conn) Read(p []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	err := c.await("read", &c.reading, func() bool { return len(p) == 0 || c.unread.Len() > 0 || c.ended || c.reset })
	switch {
	case err != nil || len(p) == 0:
		return 0, err
	case c.unread.Len() > 0:
		c.peer.changed.Broadcast()
		return c.unread.Read(p)
	case c.ended:
		return 0, io.EOF
	}
	return 0, failure("read", syscall.ECONNRESET)
}

func (c *Conn) Write(p []byte) (written int, err error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if err := c.await("write", &c.writing, func() bool { return !c.inWrite }); err != nil {
		return 0, err
	}
	c.inWrite = true
	defer func() {
		c.inWrite = false
		c.changed.Broadcast()
	}()
	for written < len(p) {
		err := c.await("write", &c.writing, func() bool { return c.peer.unread.Len() < window || c.peer.ended || c.reset })
		switch {
		case err != nil:
			return written, err
		case c.peer.ended || c.reset && c.ended:
			return written, failure("write", syscall.EPIPE)
		case c.reset:
			return written, failure("write", syscall.ECONNRESET)
		case c.peer.closed: // only this write finds that out
			c.reset = true
			return len(p), nil
		}
		n, _ := c.peer.unread.Write(p[written:min(len(p), written+window-c.peer.unread.Len())])
		written += n
		c.peer.changed.Broadcast()
	}
	return written, nil
}

// CloseWrite ends this direction only.
func (c *Conn) CloseWrite() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.closed || c.reset {
		return failure("close", syscall.ENOTCONN)
	}
	c.endWrites()
	return nil
}

func (c *Conn) endWrites() {
	c.peer.ended = true
	c.peer.changed.Broadcast()
}

// Close ends the connection in good order, unless bytes are unread.
func (c *Conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch {
	case c.closed:
		return failure("close", net.ErrClosed)
	case c.unread.Len() > 0:
		c.destroy()
	default:
		c.endWrites()
		c.unregister(c)
	}
	return nil
}

// Abort resets the connection.
func (c *Conn) Abort() {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.destroy()
}

func (c *Conn) destroy() {
	if !c.closed {
		c.unregister(c)
		c.peer.reset = true
		c.peer.changed.Broadcast()
	}
}
