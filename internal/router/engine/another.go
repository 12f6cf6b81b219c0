package engine

import (
	"context"
	"errors"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/takeover"
)

var _ fetch.Stream = (*Conn)(nil)

// ReadOrMiss implements fetch.Stream.
func (c *Conn) ReadOrMiss(p []byte) (int, error) { return c.read(p, true) }

// AwaitHolder implements fetch.Stream, for a conn that has missed its holder.
func (c *Conn) AwaitHolder(ctx context.Context, patience takeover.Patience) error {
	defer context.AfterFunc(ctx, c.wake)()
	alarm := time.AfterFunc(sched.Never, c.wake)
	defer alarm.Stop()
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	for ; ; c.changed.Wait() {
		if c.failure != nil {
			return c.failure
		}
		left, err := patience.Left(c.stream, time.Now(), c.e.Now())
		switch {
		case errors.Is(err, takeover.ErrMissing):
			return err
		case left == 0:
			return streamError(err)
		case ctx.Err() != nil:
			return ctx.Err()
		}
		alarm.Reset(left)
	}
}

// AwaitTaken implements fetch.Stream, for a conn that has started.
func (c *Conn) AwaitTaken(ctx context.Context, n uint64) error {
	return c.waitUntil(ctx, func() bool { return takeover.HasTaken(c.stream, n) })
}

// DialAnother implements fetch.Stream, for a conn that has started. The new one needs no place: it continues work that has had one.
func (c *Conn) DialAnother(opening []byte, avoid ...fetch.Stream) fetch.Stream {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	streams := make([]*session.Stream, len(avoid))
	for i, earlier := range avoid {
		streams[i] = earlier.(*Conn).stream
	}
	other := c.e.newConn(c.block, c.service)
	other.link, other.dialled = c.link, true
	other.attach(c.e.node.DialAnother(c.e.Now(), c.stream, streams...))
	other.stream.Reopen(opening)
	c.e.flushSoon()
	return other
}

// Repetition implements fetch.Stream, for a conn that has started.
func (c *Conn) Repetition() session.Repetition {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return c.stream.Repetition()
}

// AllowRestarted implements fetch.Stream, for a conn that has started.
func (c *Conn) AllowRestarted() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.stream.AllowRestarted()
}

// GreetedAt implements fetch.Stream, for a conn that has started.
func (c *Conn) GreetedAt() time.Time {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return time.Now().Add(c.stream.GreetedAt() - c.e.Now())
}

// Taken implements fetch.Stream, for a conn that has started.
func (c *Conn) Taken() uint64 {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return c.stream.Taken()
}
