package control

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/stream"
)

// Client is the Router that runs in a directory. Each call makes its own
// connection, and fails with ErrNotRunning if no router answers.
type Client struct {
	dir      string
	sockets  network.Network
	watchful bool
}

var _ Router = Client{}

// NewClient returns the client for the router in dir.
func NewClient(dir string) Client { return Client{dir: dir, sockets: network.Machine} }

// On returns a client that finds its router on another network.
func (c Client) On(sockets network.Network) Client { return Client{c.dir, sockets, c.watchful} }

// Status implements Router.
func (c Client) Status(ctx context.Context) (Status, error) {
	r, err := c.call(ctx, request{Op: opStatus})
	r.Status.OtherRelease = err == nil && r.Release != Release
	return r.Status, err
}

// Reload implements Router.
func (c Client) Reload(ctx context.Context) error {
	_, err := c.call(ctx, request{Op: opReload})
	return err
}

// WaitSaved implements Router.
func (c Client) WaitSaved(ctx context.Context, block string) error {
	_, err := c.call(ctx, request{Op: opWaitSaved, Name: block})
	return err
}

// WaitCaughtUp implements Router.
func (c Client) WaitCaughtUp(ctx context.Context) error {
	_, err := c.call(ctx, request{Op: opWaitCaughtUp})
	return err
}

// Blocks implements Router.
func (c Client) Blocks(ctx context.Context) ([]claim.Address, error) {
	r, err := c.call(ctx, request{Op: opBlocks})
	return unpackBlocks(r.Blocks), err
}

// Claims implements Router.
func (c Client) Claims(ctx context.Context, blocks []claim.Address) ([]claim.Claim, error) {
	claims := make([]claim.Claim, 0, len(blocks))
	for batch := range slices.Chunk(blocks, claimsBatch) {
		r, err := c.call(ctx, request{Op: opClaims, Blocks: packBlocks(batch)})
		if err != nil {
			return nil, err
		}
		for _, raw := range r.Claims {
			var known claim.Claim
			copy(known[:], raw)
			claims = append(claims, known)
		}
	}
	return claims, nil
}

// Ping implements Router.
func (c Client) Ping(ctx context.Context, host string) (time.Duration, error) {
	r, err := c.call(ctx, request{Op: opPing, Name: host})
	return r.RTT, err
}

// Dial implements Router.
func (c Client) Dial(ctx context.Context, network, host string, port uint16) (Stream, error) {
	conn, r, err := c.open(ctx, request{Op: opDial, Network: network, Name: host, Port: port, Visit: stream.VisitOf(ctx), Strict: stream.HasStrictEnds(ctx)})
	if err != nil {
		return nil, err
	}
	conn.speech = r.Speech
	return conn, nil
}

// Listen implements Router.
func (c Client) Listen(ctx context.Context, network, block string, port uint16) (Listener, error) {
	lease, r, err := c.open(ctx, request{Op: opListen, Network: network, Name: block, Port: port})
	if err != nil {
		return nil, err
	}
	l := &remoteListener{client: c, id: r.Listener, lease: lease}
	l.open, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// remoteListener keeps its port published by keeping its lease connected.
type remoteListener struct {
	client Client
	id     uint64
	lease  *Conn
	open   context.Context
	cancel context.CancelFunc
}

func (l *remoteListener) Accept() (Stream, error) {
	conn, r, err := l.client.open(l.open, request{Op: opAccept, Listener: l.id})
	if err == nil {
		conn.reader = r.Reader
		return conn, nil
	}
	if l.open.Err() != nil {
		return nil, net.ErrClosed
	}
	return nil, err
}

func (l *remoteListener) Close() error {
	l.cancel()
	// The router hangs up once the port is free, so it can be taken again at once.
	_ = l.lease.SetDeadline(time.Now().Add(time.Second))
	if l.lease.CloseWrite() == nil {
		_, _ = l.lease.Read(make([]byte, 1))
	}
	return l.lease.Close()
}

func (c Client) call(ctx context.Context, req request) (reply, error) {
	conn, r, err := c.open(ctx, req)
	if err == nil {
		conn.Abort()
	}
	return r, err
}

// send sends a request, and returns the reply and the connection after it.
func (c Client) send(ctx context.Context, req request) (*Conn, reply, error) {
	socket, err := dialSocket(ctx, c.sockets, c.dir)
	if err != nil {
		return nil, reply{}, err
	}
	conn := newConn(socket, bufio.NewReader(socket))
	conn.unreported = req.Op == opOpen
	if req.Op == opAccept {
		conn.ration = &ration{socket, 1} // nothing tells the reply's length
		conn.in.Reset(conn.ration)
	}
	stop := context.AfterFunc(ctx, conn.Abort)
	r, err := exchange(conn, req)
	if !stop() {
		return nil, reply{}, ctx.Err()
	}
	if err != nil {
		conn.Abort()
		return nil, reply{}, err
	}
	return conn, r, nil
}

var errNoAnswer = fmt.Errorf("no answer: %w", ErrNotRunning)

func exchange(conn *Conn, req request) (reply, error) {
	req.Version = Version
	if writeLine(conn.Conn, req) != nil {
		return reply{}, errNoAnswer
	}
	return readReply(conn)
}

func readReply(conn *Conn) (r reply, err error) {
	line, err := conn.in.ReadBytes('\n')
	if err != nil {
		return r, errNoAnswer
	}
	if err := json.Unmarshal(line, &r); err != nil {
		return r, fmt.Errorf("unreadable answer from the router: %w", err)
	}
	if r.Error != nil {
		return r, r.Error
	}
	return r, nil
}
