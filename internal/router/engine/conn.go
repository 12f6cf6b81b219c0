package engine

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

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/takeover"
)

// Conn is a net.Conn around a stream. The engine's lock guards its fields.
type Conn struct {
	user     string // see session.Opening
	chosen   bool   // see stream.WithChosenVisit
	expected uint64 // by Expect, before the start
	away     stream.Away
	e        *Engine
	block    claim.Address
	link     claim.Link // what was dialled
	service  session.Service
	stream   *session.Stream // nil until a dialled conn has started
	dialled  bool
	fetching bool // a dialled conn waits for the answers to requests that are safe to repeat

	changed          sync.Cond
	reading, writing deadline
	oneWriter        sync.Mutex  // keeps each Write in one piece
	timer            *time.Timer // starts a dialled conn, and later gives up on it
	failure          error       // why it was closed from this side
	wantsReceipt     bool
	leavePlace       func() // set until a dialled conn has its first answer
	whenOver         func()
	whenEvicted      func()
	unwatch          func() bool
}

var _ stream.Conn = (*Conn)(nil)

// newConn runs under the lock.
func (e *Engine) newConn(block claim.Address, service session.Service) *Conn {
	c := &Conn{e: e, block: block, service: service}
	c.changed.L = &e.mu
	c.unwatch = context.AfterFunc(e.running, func() { c.end(stream.ErrReset, (*session.Stream).Abort) })
	return c
}

// Accept returns a connection around a visitor's stream. It runs under the lock.
func (e *Engine) Accept(stream *session.Stream) *Conn {
	e.counts.Accepted++
	c := e.newConn(stream.Block(), stream.Service())
	c.attach(stream)
	return c
}

func (c *Conn) attach(stream *session.Stream) {
	c.stream, stream.Notify = stream, c.notify
}

func (c *Conn) notify() {
	c.changed.Broadcast()
	if c.leavePlace != nil && !c.opening() {
		if c.stream != nil && c.stream.Established() {
			c.e.admission.heard(c.link)
		}
		c.leavePlace()
		c.leavePlace = nil
	}
	if c.whenOver != nil && (c.failure != nil || c.stream.Err() != nil) {
		go c.whenOver()
		c.whenOver = nil
	}
	if c.away == stream.AwayAtOnce && c.stream != nil && c.stream.LongAway() {
		go c.end(stream.ErrAway, (*session.Stream).Abort)
		c.away = ""
	}
	if c.whenEvicted != nil && c.stream.Evicted() {
		go c.whenEvicted()
		c.whenEvicted = nil
	}
}

// opening reports whether a dialled conn still waits for its first answer. That of a GET is the page itself:
// a holder's reply passes every queue, and says nothing of the work that is left.
func (c *Conn) opening() bool {
	switch {
	case c.failure != nil || c.stream != nil && c.stream.Err() != nil:
		return false
	case c.stream == nil || !c.stream.Established():
		return true
	}
	return c.fetching && !c.stream.HasPage()
}

// WhenEvicted calls the last f that it was given, if the router evicts this visitor.
func (c *Conn) WhenEvicted(f func()) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if !c.dialled {
		c.whenEvicted = f
		c.notify()
	}
}

// OutOfTouch is for server.ServeHTTP.
func (c *Conn) OutOfTouch() bool {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return !c.dialled && c.stream.OutOfTouch()
}

// KeepsUp is for program.Stalls.
func (c *Conn) KeepsUp() bool {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return c.stream.KeepsUp()
}

// WhenOver calls f once nothing more can be written, for relay.Join.
func (c *Conn) WhenOver(f func()) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.whenOver = f
	c.notify()
}

func (c *Conn) Read(p []byte) (int, error) { return c.read(p, false) }

func (c *Conn) read(p []byte, orMiss bool) (int, error) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	for ; ; c.changed.Wait() {
		if err := c.obstacle(&c.reading); err != nil || len(p) == 0 {
			return 0, err
		}
		if c.stream == nil {
			continue
		}
		if n, err := c.stream.Read(p); n > 0 || err != nil {
			c.e.flushSoon()
			return n, streamError(err)
		}
		if orMiss && c.stream.Missing() {
			return 0, takeover.ErrMissing
		}
	}
}

func (c *Conn) Write(p []byte) (int, error) { return c.Send(p, session.Opening{}, false) }

// Answered implements fetch.Stream.
func (c *Conn) Answered() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.fetching = false
	c.notify()
}

// Send implements fetch.Stream.
func (c *Conn) Send(p []byte, opening session.Opening, page bool) (written int, err error) {
	c.oneWriter.Lock()
	defer c.oneWriter.Unlock()
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.fetching = page
	for {
		if err := c.obstacle(&c.writing); err != nil || len(p) == 0 {
			return written, err
		}
		taken := c.start(p, opening)
		n, err := c.stream.Write(p[taken:])
		n += taken
		p, written = p[n:], written+n
		if n > 0 {
			c.e.flushSoon()
		}
		if err != nil || len(p) == 0 {
			return written, streamError(err)
		}
		if n == 0 {
			c.changed.Wait()
		}
	}
}

func (c *Conn) obstacle(limit *deadline) error {
	if c.failure == nil && limit.passed() {
		return os.ErrDeadlineExceeded
	}
	return c.failure
}

// waitUntil blocks until ready holds, or the conn or ctx has ended.
func (c *Conn) waitUntil(ctx context.Context, ready func() bool) error {
	defer context.AfterFunc(ctx, c.wake)()
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	for ; ; c.changed.Wait() {
		switch {
		case c.failure != nil:
			return c.failure
		case errors.Is(c.stream.Err(), session.ErrRefused):
			return streamError(c.stream.Err())
		case ready():
			return nil
		case c.stream.Err() != nil:
			return streamError(c.stream.Err())
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

func (c *Conn) wake() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.changed.Broadcast()
}

// streamError turns a session's error into the one that programs know.
func streamError(err error) error {
	switch {
	case err == nil, errors.Is(err, io.EOF):
		return err
	case errors.Is(err, session.ErrRefused):
		return causedError{stream.ErrRefused, err}
	case errors.Is(err, session.ErrOverloaded):
		return stream.ErrOverloaded
	case errors.Is(err, session.ErrUnreachable):
		return causedError{stream.ErrUnreachable, err}
	case errors.Is(err, session.ErrReplaced):
		return fmt.Errorf("%w: %w", stream.ErrReset, err)
	case errors.Is(err, session.ErrGone):
		return causedError{stream.ErrReset, err}
	}
	return stream.ErrReset
}

// causedError reads like its first error, and also matches its cause.
type causedError struct {
	error
	cause error
}

func (e causedError) Unwrap() []error { return []error{e.error, e.cause} }

// CloseWrite ends this direction only.
func (c *Conn) CloseWrite() error {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if c.failure == nil {
		c.start(nil, session.Opening{})
		c.stream.CloseWrite()
		c.e.flushSoon()
	}
	return c.failure
}

// Close delivers what was written, in the background.
func (c *Conn) Close() error {
	c.end(net.ErrClosed, (*session.Stream).Close)
	return nil
}

// Refuse ends a visit of which nothing has been read, which sends the reader on to any other holder.
func (c *Conn) Refuse() { c.end(net.ErrClosed, (*session.Stream).Refuse) }

// SendOn ends a visit so that its reader may ask another holder; see session.Stream.SendOn.
func (c *Conn) SendOn() { c.end(net.ErrClosed, (*session.Stream).SendOn) }

// Abort resets the stream at once.
func (c *Conn) Abort() { c.end(net.ErrClosed, (*session.Stream).Abort) }

// Break resets the stream behind what was written, in the background.
func (c *Conn) Break() { c.end(net.ErrClosed, (*session.Stream).Break) }

func (c *Conn) end(cause error, finish func(*session.Stream)) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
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
		if c.e.running.Err() != nil {
			c.e.node.Leave() // this may come before Leave
		}
		finish(c.stream)
		c.giveUpSoon()
		c.e.flushSoon()
	}
	c.notify()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.address(!c.dialled) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.address(c.dialled) }

// address is the service's, or the unspecified one: a reader has none.
func (c *Conn) address(ofService bool) net.Addr {
	if !ofService {
		return &net.TCPAddr{IP: net.IPv6unspecified}
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.block.IPOf(c.service.Host), c.service.Port))
}

// Expect says that n more bytes of a message will be written; see session.Stream.Expect.
func (c *Conn) Expect(n uint64) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if c.stream == nil { // only the first Write knows how it may open
		c.expected = n
	} else if c.failure == nil {
		c.stream.Expect(n)
	}
}

// Acknowledge tells the other end how much has been read, ahead of whatever is written next.
func (c *Conn) Acknowledge() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.stream.Acknowledge()
}

// EndMessage says that a visitor's answer ends after n more bytes, where the stream's end counts as one.
func (c *Conn) EndMessage(n uint64) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.stream.EndMessage(n)
}

// Body is session.Stream.Body.
func (c *Conn) Body(skip, n uint64) {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.stream.Body(skip, n)
}
