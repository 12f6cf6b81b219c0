// Package mesh lets a Go program dial and listen on a wick mesh, through the router that is running on this machine.
//
// Connections are encrypted to the block's current holder, and carry on while routers between the two ends fail.
// Read returns io.EOF only if the other end finished writing: a connection that was cut gives [ErrReset].
// TCP connections also have a method CloseWrite() error.
//
// The program must run as the router's user, or as root.
package mesh

import (
	"context"
	"errors"
	"net"
	"strconv"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/stream"
)

// Errors to test for with [errors.Is].
var (
	ErrNotRunning  = control.ErrNotRunning  // no router answers in the directory
	ErrBadHost     = control.ErrBadHost     // not a link or a nickname, or a link with a typo; ordinary DNS is never asked
	ErrUnknown     = control.ErrUnknown     // nobody has claimed the block
	ErrUnreachable = control.ErrUnreachable // the holder cannot be reached for now, or does not accept this link
	ErrRefused     = control.ErrRefused     // the holder does not publish the port
	ErrReset       = control.ErrReset       // the connection broke before its end
)

// Router is a running router. The zero value is the one that the wick command uses.
type Router struct {
	// Dir is the router's directory. If empty, it is $WICK_DIR or else the user's default.
	Dir string
}

// Dial is [Router.Dial] on the default router.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return Router{}.Dial(ctx, network, address)
}

// Open is [Router.Open] on the default router.
func Open(ctx context.Context, network, address string) (net.Conn, error) {
	return Router{}.Open(ctx, network, address)
}

// Listen is [Router.Listen] on the default router.
func Listen(ctx context.Context, network, address string) (net.Listener, error) {
	return Router{}.Listen(ctx, network, address)
}

// Dial connects to HOST:PORT, where the host is a ….wick name (bare or secret), a nickname or a mesh IPv6 address.
// Ordinary DNS is never asked. The network is "tcp" or "udp"; on "udp", each Write sends one datagram and
// each Read returns one. The context limits only the dialling.
func (r Router) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return r.dial(ctx, network, address, false)
}

// Open is [Router.Dial], but on "tcp" it does not wait for the site. That saves a round trip if the first Write comes within 100 ms, and
// is an HTTP GET or HEAD, a TLS hello or an SSH banner. [ErrRefused] and [ErrUnreachable] may then come from the first Read.
func (r Router) Open(ctx context.Context, network, address string) (net.Conn, error) {
	return r.dial(ctx, network, address, network == "tcp")
}

func (r Router) dial(ctx context.Context, network, address string, early bool) (net.Conn, error) {
	remote := Addr{network, address}.redacted()
	client, host, port, err := r.prepare(Addr{network, address})
	ctx = stream.WithStrictEnds(ctx, true)
	var dialled control.Stream
	if err == nil && early {
		dialled, err = client.Open(ctx, host, port)
	} else if err == nil {
		dialled, err = client.Dial(ctx, network, host, port)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Addr: remote, Err: err}
	}
	return wrap(dialled, anonymous(network), remote), nil
}

// Listen publishes BLOCK:PORT, where the block is the name given to "wick claim", until the listener is closed or
// the program ends. The listener's Addr has the block's host name, with its secret if it is unlisted. No other
// address or error shows a secret. On "udp", Accept returns one connection for
// each visitor. The context limits only this call. If the router stops, Accept fails; call Listen again.
func (r Router) Listen(ctx context.Context, network, address string) (net.Listener, error) {
	l, err := r.listen(ctx, Addr{network, address})
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: network, Addr: Addr{network, address}.redacted(), Err: err}
	}
	return l, nil
}

func (r Router) listen(ctx context.Context, local Addr) (net.Listener, error) {
	client, name, port, err := r.prepare(local)
	if err != nil {
		return nil, err
	}
	if name, err = naming.Clean("block", name); err != nil {
		return nil, err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, block := range status.Blocks {
		if block.Name == name {
			visitors, err := client.Listen(ctx, local.network, block.Name, port)
			return listener{visitors, Addr{local.network, net.JoinHostPort(block.Host, strconv.Itoa(int(port)))}}, err
		}
	}
	return nil, errors.New(`this router has no site of that name; make one with "wick claim"`)
}

func (r Router) prepare(a Addr) (client control.Client, host string, port uint16, err error) {
	if a.network != "tcp" && a.network != "udp" {
		return client, "", 0, net.UnknownNetworkError(a.network)
	}
	host, digits, err := net.SplitHostPort(a.address)
	if err != nil {
		return client, "", 0, errors.New("the address must be HOST:PORT") // the library's error would repeat a secret
	}
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || number == 0 {
		return client, "", 0, errors.New("the port must be a number from 1 to 65535")
	}
	if r.Dir == "" {
		r.Dir, err = home.DefaultPath()
	}
	return control.NewClient(r.Dir), host, uint16(number), err
}

// Addr is one end of a mesh connection. The end that dialled has no address, and is always "anonymous:0".
type Addr struct{ network, address string }

// Network returns "tcp" or "udp".
func (a Addr) Network() string { return a.network }

// String returns HOST:PORT.
func (a Addr) String() string { return a.address }

// redacted leaves out a link's secret, since programs log addresses and errors.
func (a Addr) redacted() Addr {
	host, port, err := net.SplitHostPort(a.address)
	if _, notNumber := strconv.ParseUint(port, 10, 16); err != nil || notNumber != nil { // what passes for the port may be a link
		return Addr{a.network, home.Redact(a.address)}
	}
	return Addr{a.network, net.JoinHostPort(home.Redact(host), port)}
}

func anonymous(network string) Addr { return Addr{network, "anonymous:0"} }

type listener struct {
	control.Listener
	local Addr
}

func (l listener) Addr() net.Addr { return l.local }

func (l listener) Accept() (net.Conn, error) {
	stream, err := l.Listener.Accept()
	if err != nil {
		return nil, &net.OpError{Op: "accept", Net: l.local.network, Addr: l.local.redacted(), Err: err}
	}
	return wrap(stream, l.local.redacted(), anonymous(l.local.network)), nil
}

// conn reports mesh addresses in place of the path of the control socket.
type conn struct {
	net.Conn
	local, remote Addr
	reader        string
}

// Reader returns the name that "wick link add" gave to the link by which an accepted connection came.
// It is "" for the block's own link. The router vouches for it, and the visitor has no say.
func Reader(accepted net.Conn) string { return control.ReaderOf(accepted) }

func (c conn) Reader() string       { return c.reader }
func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

type streamConn struct {
	conn
	stream control.Stream
}

func (c streamConn) CloseWrite() error { return c.stream.CloseWrite() }

func wrap(stream control.Stream, local, remote Addr) net.Conn {
	if local.network == "udp" {
		return conn{control.Datagrams(stream), local, remote, control.ReaderOf(stream)}
	}
	return streamConn{conn{stream, local, remote, control.ReaderOf(stream)}, stream}
}
