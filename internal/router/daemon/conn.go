package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
)

// conn is a net.Conn around a stream. The daemon's lock guards its fields.
type conn struct {
	d        *Daemon
	block    claim.Address
	link     claim.Link // what was dialled
	service  session.Service
	stream   *session.Stream // nil until a dialled conn has started
	dialled  bool
	dialogue dialogue // of a dialled conn
	header   []byte   // what a visitor has been sent of an HTTP header that is not whole yet
	unsized  bool     // a visitor's HTTP answer has not said how long it is

	changed          sync.Cond
	reading, writing deadline
	oneWriter        sync.Mutex  // keeps each Write in one piece
	timer            *time.Timer // starts a dialled conn, and later gives up on it
	failure          error       // why it was closed from this side
	leavePlace       func()      // set until a dialled conn has its first answer
	whenOver         func()
	whenEvicted      func()
	unwatch          func() bool
}

var _ control.Stream = (*conn)(nil)

// newConn runs under the lock.
func (d *Daemon) newConn(block claim.Address, service session.Service) *conn {
	c := &conn{d: d, block: block, service: service}
	c.changed.L = &d.mu
	c.unwatch = context.AfterFunc(d.running, func() { c.end(control.ErrReset, (*session.Stream).Abort) })
	return c
}

func (c *conn) attach(stream *session.Stream) {
	c.stream, stream.Notify = stream, c.notify
}

func (c *conn) notify() {
	c.changed.Broadcast()
	if c.leavePlace != nil && !c.opening() {
		c.leavePlace()
		c.leavePlace = nil
	}
	if c.whenOver != nil && (c.failure != nil || c.stream.Err() != nil) {
		go c.whenOver()
		c.whenOver = nil
	}
	if c.whenEvicted != nil && c.stream.Evicted() {
		go c.whenEvicted()
		c.whenEvicted = nil
	}
}

// opening reports whether a dialled conn still waits for its first answer. That of a GET is the page itself:
// a holder's reply passes every queue, and says nothing of the work that is left.
func (c *conn) opening() bool {
	switch {
	case c.failure != nil || c.stream != nil && c.stream.Err() != nil:
		return false
	case c.stream == nil || !c.stream.Established():
		return true
	}
	return c.dialogue.awaitsPage() && !c.stream.HasPage()
}

// WhenEvicted calls the last f that it was given, if the router evicts this visitor.
func (c *conn) WhenEvicted(f func()) {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	if !c.dialled {
		c.whenEvicted = f
		c.notify()
	}
}

// OutOfTouch is for relay.ServeHTTP.
func (c *conn) OutOfTouch() bool {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	return !c.dialled && c.stream.OutOfTouch()
}

// WhenOver calls f once nothing more can be written, for relay.Join.
func (c *conn) WhenOver(f func()) {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	c.whenOver = f
	c.notify()
}

func (c *conn) Read(p []byte) (int, error) {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	for ; ; c.changed.Wait() {
		if err := c.obstacle(&c.reading); err != nil || len(p) == 0 {
			return 0, err
		}
		if c.stream == nil {
			continue
		}
		if n, err := c.stream.Read(p); n > 0 || err != nil {
			if c.dialled && n > 0 && c.dialogue.read(p[:n]) {
				c.stream.Answered()
				c.notify()
			}
			c.d.flushSoon()
			return n, streamError(err)
		}
	}
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.oneWriter.Lock()
	defer c.oneWriter.Unlock()
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	for first := true; ; first = false {
		if err := c.obstacle(&c.writing); err != nil || len(p) == 0 {
			return written, err
		}
		early := c.start(p)
		if first {
			c.foresee(p)
		}
		n, err := c.stream.Write(p[early:])
		if n += early; c.dialled && n > 0 {
			c.stream.Repeatable(c.dialogue.wrote(p[:n]))
		}
		p, written = p[n:], written+n
		if n > 0 {
			c.d.flushSoon()
		}
		if err != nil || len(p) == 0 {
			return written, streamError(err)
		}
		if n == 0 {
			c.changed.Wait()
		}
	}
}

func (c *conn) obstacle(limit *deadline) error {
	if c.failure == nil && limit.passed() {
		return os.ErrDeadlineExceeded
	}
	return c.failure
}

// waitUntil blocks until ready holds, or the conn or ctx has ended.
func (c *conn) waitUntil(ctx context.Context, ready func() bool) error {
	defer context.AfterFunc(ctx, c.wake)()
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.failure != nil:
			return c.failure
		case errors.Is(c.stream.Err(), session.ErrRefused):
			return control.ErrRefused
		case ready():
			return nil
		case c.stream.Err() != nil:
			return streamError(c.stream.Err())
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

func (c *conn) wake() {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	c.changed.Broadcast()
}

// streamError turns a session's error into the one that programs know.
func streamError(err error) error {
	switch {
	case err == nil, errors.Is(err, io.EOF):
		return err
	case errors.Is(err, session.ErrRefused):
		return control.ErrRefused
	case errors.Is(err, session.ErrOverloaded):
		return control.ErrOverloaded
	case errors.Is(err, session.ErrUnreachable):
		return control.ErrUnreachable
	case errors.Is(err, session.ErrReplaced):
		return fmt.Errorf("%w: %w", control.ErrReset, err)
	}
	return control.ErrReset
}

func (c *conn) CloseWrite() error {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	if c.failure == nil {
		c.start(nil)
		c.foreseeEnd()
		c.stream.CloseWrite()
		c.d.flushSoon()
	}
	return c.failure
}

// Close delivers what was written, in the background.
func (c *conn) Close() error {
	c.end(net.ErrClosed, func(s *session.Stream) {
		c.foreseeEnd()
		s.Close()
	})
	return nil
}

func (c *conn) Abort() { c.end(net.ErrClosed, (*session.Stream).Abort) }

// Break resets the stream behind what was written, in the background.
func (c *conn) Break() { c.end(net.ErrClosed, (*session.Stream).Break) }

func (c *conn) end(cause error, finish func(*session.Stream)) {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	if c.failure != nil {
		return
	}
	c.failure = cause
	c.unwatch()
	for _, timer := range []*time.Timer{c.timer, c.reading.timer, c.writing.timer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if c.stream != nil {
		if c.d.running.Err() != nil {
			c.d.node.Leave() // this may come before shutDown
		}
		finish(c.stream)
		c.d.flushSoon()
	}
	c.notify()
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && time.Until(d.at) <= 0 }

func (c *conn) setDeadlines(at time.Time, limits ...*deadline) error {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	for _, limit := range limits {
		if limit.at = at; limit.timer != nil {
			limit.timer.Stop()
		}
		if !at.IsZero() && c.failure == nil {
			limit.timer = time.AfterFunc(time.Until(at), c.wake)
		}
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error      { return c.setDeadlines(t, &c.reading, &c.writing) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadlines(t, &c.reading) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writing) }

func (c *conn) LocalAddr() net.Addr  { return c.address(!c.dialled) }
func (c *conn) RemoteAddr() net.Addr { return c.address(c.dialled) }

// address is the service's, or the unspecified one: a reader has none.
func (c *conn) address(ofService bool) net.Addr {
	if !ofService {
		return &net.TCPAddr{IP: net.IPv6unspecified}
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.block.IPOf(c.service.Host), c.service.Port))
}
