package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/takeover"
)

// This file carries out the steps that package takeover decides on.
const (
	// refusalWait is how long a holder that has taken a stream may need to find that its program is down.
	refusalWait = 3 * time.Second
	// unbegunWait is how long a request that has been repeated at a folder waits for that holder, if it goes missing before it answers.
	unbegunWait = 3 * time.Second
	bufferSize  = 16 << 10
)

// outlast takes one step through an outage, whose cause is takeover.ErrMissing or the error of a lost stream. It returns nil if Read should look again.
func (c *Conn) outlast(cause error) error {
	ctx, oldest, facts, stop := c.beginStep(cause)
	defer stop()
	var step takeover.Step
	step, c.outage = takeover.Decide(c.outage, facts, time.Now())
	if step.Action == takeover.Repeat || step.Action == takeover.FindTaker {
		if facts.Tried = c.try(ctx, step, facts, oldest); facts.Tried == nil {
			return nil
		}
		step, c.outage = takeover.Decide(c.outage, facts, time.Now())
	}
	if !step.Until.IsZero() {
		ctx, stop = context.WithDeadline(ctx, step.Until)
		defer stop()
	}
	switch own := c.from.stream; step.Action {
	case takeover.End:
		if c.StrictEnds {
			return cause
		}
		return io.EOF
	case takeover.Fail:
		return cause
	case takeover.Sleep:
		<-ctx.Done()
	case takeover.Await:
		if err := own.AwaitHolder(ctx, step.Patience); errors.Is(err, takeover.ErrMissing) {
			own.Abort()
			return stream.ErrReset
		} else if err == nil {
			c.outage = takeover.Outage{}
		}
	}
	return nil
}

func isFolder(s Stream) bool { return s.Repetition() == session.AtAnyHolder }

// forbidsRepeating reports whether a request has been with a holder that wants no other to act on it.
func (r *request) forbidsRepeating() bool {
	return slices.ContainsFunc(r.had, func(s Stream) bool { return s.Repetition() == session.Nowhere })
}

// beginStep returns a context that ends when Read has something else to do, the request that may be repeated, and what else is known.
func (c *Conn) beginStep(cause error) (ctx context.Context, oldest *request, facts takeover.Facts, stop func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readBy.IsZero() {
		ctx, stop = context.WithCancel(context.Background())
	} else {
		ctx, stop = context.WithDeadline(context.Background(), c.readBy)
	}
	if c.closed {
		stop()
	}
	oldest = c.requests.oldest(c.stream)
	c.interrupt, c.wakesOnWrite = stop, oldest == nil
	facts = takeover.Facts{
		HeardAt: c.heardAt, Written: c.requests.written, Datagrams: c.datagrams, Idle: c.requests.idle(c.stream),
		Asks: oldest != nil, Repeats: oldest != nil && !c.answer.isFeed() && !oldest.forbidsRepeating(),
		Begun: c.answer.head != nil, OfFolder: ofFolder(c.answer.head), ToFolder: isFolder(c.stream),
	}
	if !errors.Is(cause, takeover.ErrMissing) {
		facts.Lost = cause
	}
	return ctx, oldest, facts, stop
}

// try turns to another holder, until the connection's own has returned and taken the request. It returns nil if the connection has moved.
func (c *Conn) try(ctx context.Context, step takeover.Step, facts takeover.Facts, oldest *request) *takeover.Try {
	own, t := c.from.stream, c.outage.Try(facts, time.Now())
	ctx, cancel := context.WithCancel(ctx)
	returned := make(chan bool, 1)
	go func() {
		back := facts.Lost == nil && own.AwaitHolder(ctx, takeover.Patience{}) == nil
		if back && (step.Taken == 0 || own.AwaitTaken(ctx, step.Taken) == nil) {
			cancel()
		}
		returned <- back
	}()
	if step.Action == takeover.Repeat {
		c.retry(ctx, oldest, &t)
	} else {
		t.Err = findTaker(ctx, own, &t)
	}
	cancel()
	if t.Returned = <-returned; c.from.stream != own {
		return nil
	}
	return &t
}

// findTaker only finds out whether another holder would take a new connection.
func findTaker(ctx context.Context, own Stream, t *takeover.Try) error {
	other := own.DialAnother(nil, own)
	defer other.Abort()
	defer context.AfterFunc(ctx, other.Abort)()
	if err := other.AwaitHandshake(ctx); err != nil {
		return err
	}
	t.Heard(time.Now())
	_ = other.SetReadDeadline(time.Now().Add(refusalWait))
	_, _ = other.Read(make([]byte, 1)) // what it says does not matter
	return other.AwaitHandshake(ctx)
}

// retry repeats a request, and moves the connection to the holder that answers it if that can supply the rest.
func (c *Conn) retry(ctx context.Context, r *request, try *takeover.Try) {
	var avoid []Stream
	if !ofFolder(c.answer.head) {
		avoid = slices.DeleteFunc(slices.Clone(r.had), isFolder)
	}
	if c.answer.head == nil { // any answer will do, and a GET may arrive once for each restart
		c.from.stream.AllowRestarted()
	}
	request := c.answer.again(r.head)
	var opening []byte
	if r.serial == 1 {
		opening = request
	}
	t := &retry{
		source: source{stream: c.from.stream.DialAnother(opening, avoid...), parser: message.Parser{Asked: func() string { return r.method }}},
		own:    &c.answer, Try: try,
	}
	keep := context.AfterFunc(ctx, t.stream.Abort)
	_, _ = t.stream.Write(request[len(opening):]) // the answer tells of a failure
	if c.endsWith(r) {
		_ = t.stream.CloseWrite()
	}
	t.Err = t.catchUp()
	if !ofFolder(c.answer.head) && !errors.Is(t.Err, session.ErrRefused) {
		r.had = append(r.had, t.stream)
	}
	if keep() && t.Err == nil && c.moveTo(&t.source, r, len(request)) {
		return
	}
	t.stream.Abort()
	t.GreetedAt = t.stream.GreetedAt()
	c.answer.whole = c.answer.whole || errors.Is(t.Err, errNoRange)
}

// endsWith reports whether the program has half-closed right behind a request. A server may wait for that.
func (c *Conn) endsWith(r *request) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended && r.serial == c.requests.count
}

// moveTo fails if the program has meanwhile closed the connection, or written what must not be repeated.
func (c *Conn) moveTo(to *source, r *request, sent int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.requests.oldest(c.stream) != r {
		return false
	}
	c.stream.Abort()
	_, _ = to.stream.SetReadDeadline(c.readBy), to.stream.SetWriteDeadline(c.writeBy)
	to.parser.Asked = c.asked
	c.stream, c.from, c.unsent = to.stream, to, c.requests.move(to.stream, sent)
	c.answer.joined, c.outage, c.heardAt = true, takeover.Outage{}, time.Now()
	go c.flush() //nolint:errcheck // Read finds out
	return true
}

// A retry is a request's second stream, until its answer has caught up with the first.
type retry struct {
	source
	*takeover.Try
	own *answer
}

// catchUp reads the other answer up to where the program is, and returns nil if what follows is the rest of its own.
func (t *retry) catchUp() error {
	if t.own.head == nil {
		return t.fill() // an answer must have begun, or a holder that is merely slower could take over
	}
	var part message.Part
	for part.Head == nil || part.Head.Interim() {
		var err error
		if part, err = t.next(bufferSize); err != nil {
			return err
		}
	}
	if ofFolder(t.own.head) && part.Head.Status >= http.StatusInternalServerError {
		return takeover.ErrNotNow
	}
	if rest, ok := t.own.rest(); ok {
		if err := t.own.judgeRange(part.Head, rest); err != nil {
			return err
		}
		return t.fill() // so that each move gains something
	}
	verdict := t.own.judgeHead(part.Head)
	if errors.Is(verdict, takeover.ErrDiffers) {
		return verdict
	}
	other := newAnswer(part.Head, true)
	for other.size < t.own.size {
		part, err := t.next(t.own.size - other.size)
		if errors.Is(err, io.EOF) || part.Last {
			return takeover.ErrDiffers
		} else if err != nil {
			return err
		}
		other.add(part.Bytes())
		if t.own.head.Length > 0 {
			t.Gained(time.Now())
		}
	}
	if !t.own.sameBody(&other) {
		return takeover.ErrDiffers
	}
	return verdict
}

// next returns the answer's next part, with no more than most bytes of content.
func (t *retry) next(most int64) (message.Part, error) {
	for {
		if err := t.fill(); err != nil {
			return message.Part{}, err
		}
		n, part, whole, err := t.parser.Parse(t.unread[:min(int64(len(t.unread)), most)])
		t.unread = t.unread[n:]
		if err != nil {
			return message.Part{}, takeover.ErrDiffers
		} else if whole {
			return part, nil
		}
	}
}

// fill waits until there are bytes to parse.
func (t *retry) fill() error {
	if len(t.unread) > 0 {
		return nil
	}
	_ = t.stream.SetReadDeadline(t.Deadline())
	buffer := make([]byte, bufferSize)
	n, err := t.stream.ReadOrMiss(buffer)
	for errors.Is(err, takeover.ErrMissing) && t.awaitHolder() == nil {
		n, err = t.stream.ReadOrMiss(buffer)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		if err = t.Late(t.hasHolder, t.stream.GreetedAt(), time.Now()); err == nil {
			return t.fill()
		}
	}
	if t.unread = buffer[:n]; n > 0 {
		t.Heard(time.Now())
	}
	return err
}

// awaitHolder waits for the missing holder of the second stream. An abort ends that too.
func (t *retry) awaitHolder() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if t.own.head == nil && isFolder(t.stream) { // any holder may be asked again, and a retired one would be awaited for half a minute
		defer time.AfterFunc(unbegunWait, cancel).Stop()
	}
	return t.stream.AwaitHolder(ctx, takeover.Patience{Found: time.Now()})
}

func (t *retry) hasHolder() bool {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return t.stream.AwaitHandshake(over) == nil
}
