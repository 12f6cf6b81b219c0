package fetch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/message"
)

// A reader cannot tell a dead holder from one that is cut off, so it goes on waiting for its own. But if its request is
// safe to repeat, it also asks another. If that answer is the same as far as the program has it, it supplies the rest.
// If no holder that is there can do so, the connection is reset in the end, so that the program can ask anew. With no
// other holder that would serve it, a reset would gain nothing, and the connection waits as long as any.
const (
	// leastTry is how long another holder has to show the same answer, even if the silence has been long by then.
	leastTry = 9 * time.Second
	// leastSearch outlasts the seconds for which heralds pass over a holder that was late, as when its path led through the lost one.
	leastSearch = 5 * time.Second
	// An answer that comes over quickTrip after its hello is taken to have begun by then, and to have been queued, but for no more than longestQueue.
	quickTrip, longestQueue = 800 * time.Millisecond, 3 * time.Second
	// The pause between two tries doubles from firstPause to longestPause.
	firstPause, longestPause = time.Second / 2, 4 * time.Second
	// refusalWait is how long a holder that has taken a stream may need to find that its program is down.
	refusalWait = 3 * time.Second
	bufferSize  = 16 << 10
)

// An outage lasts from when a connection misses its holder until it hears from one.
type outage struct {
	began    time.Time // or when its holder was lost
	deadline time.Time // for another holder's answer to catch up, and for the search if its own will not return
	next     time.Time // of the next try
	pause    time.Duration
	lost     bool // its own holder will not return
	settled  bool // there will be none
	patience Patience
}

// outlast takes one step through an outage, whose cause is ErrMissing or the error of a lost stream. It returns nil if Read should look again.
func (c *Conn) outlast(cause error) error {
	ctx, oldest, idle, stop := c.beginStep()
	defer stop()
	own, lost := c.from.stream, !errors.Is(cause, ErrMissing)
	repeats := oldest != nil && !c.answer.isFeed() && !oldest.forbidsRepeating()
	switch {
	case idle && errors.Is(cause, session.ErrGone): // a reset could destroy the end of an answer that the program has yet to read
		return io.EOF
	case lost && !repeats:
		return cause
	case oldest == nil && !c.datagrams:
		_ = own.AwaitHolder(ctx, Patience{}) // Read finds out
		return nil
	}

	now, o := time.Now(), c.noteOutage(lost)
	switch {
	case lost && (o.settled || !now.Before(o.deadline)):
		return cause
	case !o.settled && !now.Before(o.next):
		err := c.try(ctx, oldest, repeats, lost)
		pause := o.pause
		if lost && !mayPass(err) {
			pause = min(pause, searchTime(own, cause, c.answer.head != nil)-time.Since(o.began))
		}
		if pause <= 0 {
			return cause
		}
		o.next, o.pause = time.Now().Add(pause), min(2*o.pause, longestPause)
		return nil
	case !o.settled:
		ctx, stop = context.WithDeadline(ctx, o.next)
		defer stop()
	}
	if lost {
		select {
		case <-ctx.Done():
		case <-time.After(o.deadline.Sub(now)):
		}
		return nil
	}
	switch err := own.AwaitHolder(ctx, o.patience); {
	case errors.Is(err, ErrMissing):
		own.Abort()
		return control.ErrReset
	case err == nil:
		c.outage = nil
	}
	return nil
}

func isFolder(s Stream) bool { return s.Repetition() == session.AtAnyHolder }

// forbidsRepeating reports whether a request has been with a holder that wants no other to act on it.
func (r *request) forbidsRepeating() bool {
	return slices.ContainsFunc(r.had, func(s Stream) bool { return s.Repetition() == session.Nowhere })
}

// noteOutage returns the outage under way. One whose holder has just said that it will not return gets a try at once.
func (c *Conn) noteOutage(lost bool) *outage {
	now, since := time.Now(), c.heardAt
	if c.outage == nil {
		c.outage = &outage{}
		if lost {
			since = now
		}
	}
	if o := c.outage; o.pause == 0 || o.lost != lost {
		o.lost, o.began, o.next, o.pause = lost, now, now, firstPause
		o.deadline = later(since.Add(session.LongSilence), now.Add(leastTry))
		if !lost && now.Sub(since) >= session.LongSilence { // the connection then waits this long for its own holder anyway
			o.deadline = now.Add(session.LongSilence)
		}
	}
	return c.outage
}

// mayPass reports whether another try may fare better than one that ended so.
func mayPass(err error) bool {
	foundNobody := errors.Is(err, control.ErrUnreachable) || errors.Is(err, control.ErrRefused)
	return !foundNobody || errors.Is(err, session.ErrNotYet)
}

// searchTime returns how long tries go on that find nobody to take the place of a lost stream. A folder's own holder may do so when it is back.
func searchTime(own Stream, cause error, begun bool) time.Duration {
	switch {
	case errors.Is(cause, session.ErrUnreachable): // it has looked for minutes
		return 0
	case isFolder(own), !begun: // a new connection would wait too, so an error gains its program nothing
		return session.LongSilence
	}
	return leastSearch
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// beginStep returns a context that ends when Read has something else to do, and the request that may be repeated.
func (c *Conn) beginStep() (ctx context.Context, oldest *request, idle bool, stop func()) {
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
	return ctx, oldest, c.requests.idle(c.stream), stop
}

// try asks another holder, unless the connection's own returns meanwhile and reads the request. Until then it may still
// give that back, and the other holder, whose program has it by now, would refuse a second copy.
func (c *Conn) try(ctx context.Context, oldest *request, repeats, lost bool) error {
	o, own := c.outage, c.from.stream
	var unread uint64
	if repeats && c.answer.head == nil {
		unread = c.written() - 1 // a holder that owes a receipt stays one byte short
	}
	ctx, cancel := context.WithCancel(ctx)
	returned := make(chan bool, 1)
	go func() {
		back := !lost && own.AwaitHolder(ctx, Patience{}) == nil
		if back && (unread == 0 || own.AwaitTaken(ctx, unread) == nil) {
			cancel()
		}
		returned <- back
	}()
	var err error
	if repeats {
		err = c.retry(ctx, oldest, o)
	} else {
		err = findTaker(ctx, own, o)
	}
	cancel()
	if <-returned {
		c.outage = nil
	}
	return err
}

func (c *Conn) written() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.requests.written
}

// findTaker only finds out whether another holder would take a new connection.
func findTaker(ctx context.Context, own Stream, o *outage) error {
	other := own.DialAnother(nil, own)
	defer other.Abort()
	defer context.AfterFunc(ctx, other.Abort)()
	if err := other.AwaitHandshake(ctx); err != nil {
		return err
	}
	found := time.Now()
	_ = other.SetReadDeadline(found.Add(refusalWait))
	_, _ = other.Read(make([]byte, 1)) // what it says does not matter
	err := other.AwaitHandshake(ctx)
	if err == nil {
		o.settled, o.patience = true, Patience{Found: found, Long: true}
	}
	return err
}

// retry repeats a request, and moves the connection to the holder that answers it if that can supply the rest.
func (c *Conn) retry(ctx context.Context, r *request, o *outage) error {
	var avoid []Stream
	if !ofFolder(c.answer.head) {
		avoid = slices.DeleteFunc(slices.Clone(r.had), isFolder)
	}
	request := c.answer.again(r.head)
	var opening []byte
	if r.serial == 1 {
		opening = request
	}
	t := &retry{
		source: source{stream: c.from.stream.DialAnother(opening, avoid...), parser: message.Parser{Asked: func() string { return r.method }}},
		own:    &c.answer, outage: o, began: time.Now(),
	}
	keep := context.AfterFunc(ctx, t.stream.Abort)
	_, _ = t.stream.Write(request[len(opening):]) // the answer tells of a failure
	if c.endsWith(r) {
		_ = t.stream.CloseWrite()
	}
	err := t.catchUp()
	if !ofFolder(c.answer.head) && !errors.Is(err, control.ErrRefused) {
		r.had = append(r.had, t.stream)
	}
	if keep() && err == nil && c.moveTo(&t.source, r, len(request)) {
		return nil
	}
	t.stream.Abort()
	switch {
	case errors.Is(err, session.ErrUnanswered) && !ofFolder(c.answer.head):
		o.settled, o.patience = true, Patience{Found: time.Now(), Long: true}
	case errors.Is(err, errNoRange):
		c.answer.whole = true
	case errors.Is(err, errDiffers), errors.Is(err, errAlike), errors.Is(err, os.ErrDeadlineExceeded):
		queued := min(max(t.began.Sub(t.stream.GreetedAt())-quickTrip, 0), longestQueue)
		o.settled, o.patience = true, Patience{Found: t.began.Add(-queued), Long: !errors.Is(err, errDiffers)}
	case o.patience.Found.IsZero() && (errors.Is(err, session.ErrNoOther) || errors.Is(err, errNotNow)):
		o.patience = Patience{Found: t.began, Long: true}
	}
	return err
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
	c.answer.joined, c.outage, c.heardAt = true, nil, time.Now()
	go c.flush() //nolint:errcheck // Read finds out
	return true
}

// A retry is a request's second stream, until its answer has caught up with the first.
type retry struct {
	source
	own    *answer
	outage *outage
	began  time.Time // when its answer did, or else when it was dialled
	heard  bool

	greeted time.Time // when its hello left, once that is known to have waited for its turn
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
		return errNotNow
	}
	if rest, ok := t.own.rest(); ok {
		if err := t.own.judgeRange(part.Head, rest); err != nil {
			return err
		}
		return t.fill() // so that each move gains something
	}
	verdict := t.own.judgeHead(part.Head)
	if errors.Is(verdict, errDiffers) {
		return verdict
	}
	other := newAnswer(part.Head, true)
	for other.size < t.own.size {
		part, err := t.next(t.own.size - other.size)
		if errors.Is(err, io.EOF) || part.Last {
			return errDiffers
		} else if err != nil {
			return err
		}
		other.add(part.Bytes())
		// Only a stated length shows that an answer which gains will catch up in the end. Any other may be a live feed.
		if t.own.head.Length > 0 {
			t.outage.deadline = time.Now().Add(session.LongSilence)
		}
	}
	if !t.own.sameBody(&other) {
		return errDiffers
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
			return message.Part{}, errDiffers
		} else if whole {
			return part, nil
		}
	}
}

// fill waits until there are bytes to parse. An answer of which the program has nothing may take any time to begin.
func (t *retry) fill() error {
	if len(t.unread) > 0 {
		return nil
	}
	if t.own.head != nil {
		_ = t.stream.SetReadDeadline(later(t.outage.deadline, later(t.began, t.greeted).Add(leastTry)))
	}
	buffer := make([]byte, bufferSize)
	n, err := t.stream.ReadOrMiss(buffer)
	for errors.Is(err, ErrMissing) && t.stream.AwaitHolder(context.Background(), Patience{Found: time.Now()}) == nil { // an abort ends the wait
		n, err = t.stream.ReadOrMiss(buffer)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && !t.heard {
		if !hasHolder(t.stream) {
			return errStillSearching
		} else if at := t.stream.GreetedAt(); t.greeted.IsZero() && time.Since(at) < leastTry {
			t.greeted = at
			return t.fill()
		}
	}
	t.unread = buffer[:n]
	if n > 0 && !t.heard {
		t.began, t.heard = time.Now(), true
	}
	return err
}

// errStillSearching ends a try whose hellos have waited for their turn. That shows nothing of another holder.
var errStillSearching = errors.New("no holder has been found yet")

func hasHolder(s Stream) bool {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return s.AwaitHandshake(over) == nil
}
