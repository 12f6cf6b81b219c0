// Package fetch is the reader's side of the web.
//
// Every way into the mesh gets its connections from Follow, which finishes the answer of a holder that is lost by asking
// another. A proxy, whose clients name a site in each request, also passes those on with an Exchange.
package fetch

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/hiding"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/takeover"
)

// A Stream is a connection to one holder of a block. Its errors also match those of package session.
type Stream interface {
	stream.Conn
	stream.Receipted
	Break()
	WhenOver(func())

	// Expect says that an upload will write n more bytes.
	Expect(n uint64)
	// Send is Write. If p is the stream's first bytes, opening says how they travel.
	// With page, the stream counts until Answered as a page that is being fetched.
	Send(p []byte, opening session.Opening, page bool) (int, error)
	Answered()
	// Taken returns how many bytes the holder is known to have read.
	Taken() uint64

	// ReadOrMiss is Read, but returns takeover.ErrMissing where that would wait for a missing holder.
	ReadOrMiss(p []byte) (int, error)
	// AwaitHolder returns nil once the holder is no longer missing, and takeover.ErrMissing once patience has run out.
	AwaitHolder(ctx context.Context, patience takeover.Patience) error
	// AwaitTaken returns nil once the holder is known to have read n bytes, or there is something to read.
	AwaitTaken(ctx context.Context, n uint64) error
	// DialAnother starts a stream to the same service; see session.Stream.DialAnother.
	// If it repeats the connection's first request, that is its opening, and need not be written.
	DialAnother(opening []byte, avoid ...Stream) Stream
	// AllowRestarted lets DialAnother take this stream's holder after a restart, though it is to be avoided.
	AllowRestarted()
	AwaitHandshake(ctx context.Context) error
	// GreetedAt returns when the hello left that the stream was last attached by.
	GreetedAt() time.Time
	// Repetition says who may be asked what this stream's holder has been.
	Repetition() session.Repetition
}

// Conn is a program's connection to a site. It passes all bytes as they are. While they are HTTP/1, it follows
// the requests and their answers, and may go on with another stream. From the first that are not, it is raw for good.
type Conn struct {
	// StrictEnds is as in stream.WithStrictEnds, and is set before the first Read.
	StrictEnds bool

	datagrams bool

	reading sync.Mutex // held by Read, to which these belong
	from    *source
	answer  answer // to the oldest request
	ready   []byte // for the program
	failure error  // behind that
	heard   bool
	heardAt time.Time
	outage  takeover.Outage

	// writing keeps the order of what goes to the stream. Its holder may wait for the mesh, so a mutex would stop virtual time.
	writing chan struct{}

	mu           sync.Mutex // guards the rest
	stream       Stream     // only Read changes it
	requests     requests
	unsent       []byte // requests that a new stream has yet to get
	ended        bool   // by CloseWrite
	closed       bool
	readBy       time.Time
	writeBy      time.Time
	interrupt    func() // ends a Read's wait in an outage
	wakesOnWrite bool
}

// Follow takes over a TCP stream on which nothing has been written.
func Follow(stream Stream) *Conn {
	c := &Conn{stream: stream, writing: make(chan struct{}, 1), interrupt: func() {}}
	c.from = &source{stream: stream, parser: message.Parser{Asked: c.asked}}
	return c
}

// FollowDatagrams takes over a UDP stream. That is reset once its holder has been missing for long, and another would
// take a new one. The program's next datagram then opens that.
func FollowDatagrams(stream Stream) *Conn {
	c := Follow(stream)
	c.datagrams, c.requests.raw = true, true
	return c
}

func (c *Conn) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	c.mu.Lock()
	stream, unsent := c.stream, c.unsent
	c.unsent = nil
	var opening session.Opening
	if c.requests.count == 0 && !c.requests.raw {
		opening = hiding.Opening(p)
	}
	expected := c.requests.wrote(p, stream)
	safe := c.requests.allSafe()
	if c.wakesOnWrite && safe {
		c.interrupt()
	}
	c.mu.Unlock()

	if len(unsent) > 0 {
		_, _ = stream.Write(unsent) // a failure shows again below
	}
	if expected > 0 {
		stream.Expect(expected)
	}
	n, err := stream.Send(p, opening, safe)
	if safe && (takeover.IsLost(err) || err != nil && c.current() != stream) { // Read takes the request to another holder, or fails
		return len(p), nil
	}
	return n, err
}

// flush gives a new stream what the last one had been given beyond the request that moved.
func (c *Conn) flush() error {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	c.mu.Lock()
	stream, unsent, ended := c.stream, c.unsent, c.ended
	c.unsent = nil
	c.mu.Unlock()
	if len(unsent) > 0 {
		_, _ = stream.Write(unsent) // Read finds out
	}
	if !ended {
		return nil
	}
	err := stream.CloseWrite()
	if c.current() != stream { // the next flush ends the new one
		return nil
	}
	return err
}

// CloseWrite ends this direction only.
func (c *Conn) CloseWrite() error {
	c.mu.Lock()
	c.ended = true
	c.mu.Unlock()
	return c.flush()
}

func (c *Conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for len(c.ready) == 0 && c.failure == nil && len(p) > 0 {
		n, err := c.from.read(p, c.from.stream.ReadOrMiss)
		if n > 0 {
			c.heardAt, c.outage = time.Now(), takeover.Outage{}
			if c.take(p[:n]) {
				return n, nil
			}
			continue
		}
		if errors.Is(err, takeover.ErrMissing) || takeover.IsLost(err) {
			err = c.outlast(err)
		}
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
			return 0, err
		} else if err != nil {
			c.ready, c.failure = c.from.parser.Held(), err
		}
	}
	n := copy(p, c.ready)
	if n == 0 {
		return 0, c.failure
	}
	c.ready = c.ready[n:]
	if len(c.ready) == 0 {
		c.ready = nil // an idle connection keeps no buffer
	}
	return n, nil
}

// take follows bytes from the site. It reports whether the program gets just those, and otherwise makes ready what it does get.
// A head waits until it is whole, so that another holder's can take its place.
func (c *Conn) take(data []byte) (asIs bool) {
	for size := len(data); len(data) > 0 && c.failure == nil; {
		if !c.expectsAnswer() {
			c.ready, c.from.parser = append(c.ready, c.from.parser.Held()...), message.Parser{}
			if len(c.ready) == 0 && len(data) == size {
				return true
			}
			c.ready = append(c.ready, data...)
			break
		}
		n, part, whole, err := c.from.parser.Parse(data)
		data = data[n:]
		if err != nil {
			c.turnRaw()
			c.ready, c.from.parser = append(append(c.ready, c.from.parser.Held()...), data...), message.Parser{}
			break
		}
		if !whole {
			break
		}
		c.failure = c.note(part)
		if c.failure != nil {
			break
		}
		if len(part.Content) == size {
			return true
		}
		c.ready = append(c.ready, part.Bytes()...)
	}
	return false
}

// note takes a part of an answer before the program does.
func (c *Conn) note(part message.Part) error {
	if part.Head != nil && part.Head.Interim() {
		return nil
	}
	if part.Head == nil {
		c.answer.add(part.Bytes())
	}
	if part.Head == nil && !part.Last {
		return nil
	}
	if part.Last && !c.answer.checks() {
		return stream.ErrReset
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if part.Head != nil && !c.requests.raw {
		dateLook(part.Head, c.requests.method())
		c.answer = newAnswer(part.Head, c.requests.beginAnswer(part.Head))
	}
	if part.Last {
		c.answer = answer{}
		if c.requests.endAnswer() {
			c.stream.Answered()
		}
	}
	return nil
}

// expectsAnswer comes with bytes from the site. If nothing has been asked, they are not HTTP.
func (c *Conn) expectsAnswer() bool {
	raw := !c.heard && relay.SpeechOf(c.from.stream) == claim.Raw
	c.heard = true
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.requests.waiting) == 0 || raw {
		c.requests.turnRaw()
	}
	return !c.requests.raw
}

func (c *Conn) asked() (method string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.requests.method()
}

func (c *Conn) turnRaw() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests.turnRaw()
}

// A source is a stream, with what has been read of the answer under way.
type source struct {
	stream Stream
	parser message.Parser
	unread []byte // taken from the stream, and not given to the parser
}

func (s *source) read(p []byte, fromStream func([]byte) (int, error)) (int, error) {
	if len(s.unread) == 0 {
		return fromStream(p)
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (c *Conn) current() Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stream
}

// finish returns the stream, which no other will replace.
func (c *Conn) finish() Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.interrupt()
	return c.stream
}

// Close delivers what was written, in the background.
func (c *Conn) Close() error { return c.finish().Close() }

// Abort resets the connection at once.
func (c *Conn) Abort() { c.finish().Abort() }

// Break resets the connection behind what was written.
func (c *Conn) Break() { c.finish().Break() }

// OnlyAsks reports whether the connection waits for pages, and has nothing else to deliver. See relay.GiveUpIfClosed.
func (c *Conn) OnlyAsks() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.closed && c.requests.oldest(c.stream) != nil
}

// Speech is for relay.SpeechOf.
func (c *Conn) Speech() claim.Speech { return relay.SpeechOf(c.current()) }

// WhenOver is for relay.Join, which calls it once it has read the end.
func (c *Conn) WhenOver(f func()) { c.current().WhenOver(f) }

// WantReceipt implements stream.Receipted. A stream from DialAnother inherits the wish.
func (c *Conn) WantReceipt() { c.current().WantReceipt() }

// Receipt implements stream.Receipted.
func (c *Conn) Receipt(ctx context.Context) error { return c.current().Receipt(ctx) }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.current().LocalAddr() }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.current().RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn. It ends any retry that is under way.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readBy = t
	c.interrupt()
	return c.stream.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeBy = t
	return c.stream.SetWriteDeadline(t)
}
