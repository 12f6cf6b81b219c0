package control

import (
	"context"
	"errors"
	"io"

	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

// An Opener can start a TCP connection without waiting for its holder, so that the first bytes may travel with the hello.
type Opener interface {
	// Open returns once the block is known. A refusal, or a holder that cannot be reached, is the error of the first Read.
	Open(ctx context.Context, host string, port uint16) (Stream, error)
}

// Open implements Opener.
func (c Client) Open(ctx context.Context, host string, port uint16) (Stream, error) {
	conn, _, err := c.open(ctx, request{Op: opOpen, Network: "tcp", Name: host, Port: port, Visit: stream.VisitOf(ctx), Strict: stream.HasStrictEnds(ctx)})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// reporting is a stream from Open. It sends a second reply before anything else, since a reset could not tell why it failed.
type reporting struct {
	relay.Wrapper
	to io.Writer // nil once that is sent
}

func (c *reporting) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.to != nil {
		var r reply
		if errors.Is(err, ErrRefused) || errors.Is(err, ErrUnreachable) {
			r.Error = newFailure(err)
		}
		_ = writeLine(c.to, r) // a dead client shows in the relay too
		c.to = nil
	}
	return n, err
}

// awaitReport needs the lock for reading.
func (c *Conn) awaitReport() error {
	if !c.unreported {
		return c.failure
	}
	if _, err := c.in.Peek(1); err != nil {
		return asReset(err)
	}
	_, c.failure = readReply(c)
	c.unreported = false
	return c.failure
}
