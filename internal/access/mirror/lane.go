package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

// A lane is one connection of a queue at a time.
type lane struct {
	*pass
	queue   *queue
	conn    *connection
	unasked map[filelist.Entry]*content
	stall   time.Duration
	helper  *helper // nil for the queue's own source

	// The transfer's lock guards these.
	ahead   int64 // the weight of what it has asked for
	window  int64 // what that may be
	stopped bool  // its connection is of no more use
	left    bool  // it has found nothing more to do, and its queue no longer counts it
}

// run fetches parts until none is left. It dials again after a break for as long as that brings anything.
// A break that brings nothing is blamed on the file that was due, and a second one on the source.
func (l *lane) run() {
	var err error
	for fruitless := 0; fruitless < 2; l.conn = nil {
		if l.conn == nil {
			l.conn, err = l.connect(l.queue.ctx, l.source())
			if err != nil {
				break
			}
		}
		var gained bool
		gained, err = l.pipeline(l.queue.ctx)
		if err == nil {
			return
		}
		fruitless++
		if gained {
			fruitless = 0
		}
	}
	t, q := &l.transfer, l.queue
	t.mu.Lock()
	defer t.mu.Unlock()
	l.leave()
	if q.lanes > 0 {
		return
	}
	for _, c := range q.waiting {
		if !c.over {
			c.err = cmp.Or(c.err, err)
			l.handOn(c)
		}
	}
}

// source returns the queue's, to be dialled in the way that suits what waits.
func (l *lane) source() Source {
	l.transfer.mu.Lock()
	defer l.transfer.mu.Unlock()
	q, source := l.queue, l.queue.source
	few := q.round != 0 && len(q.waiting) <= nearFiles && q.weight <= nearBytes
	if few && source.Near != nil && !slices.ContainsFunc(q.waiting, func(c *content) bool { return c.suspect }) {
		source.Dial = source.Near
	}
	return source
}

// leave takes the lane from its queue, and the queue from the transfer if that was its last. The caller holds the transfer's lock.
func (l *lane) leave() {
	t, q := &l.transfer, l.queue
	if l.left {
		return
	}
	l.left = true
	if l.helper != nil {
		l.helper.lanes, l.helper.endedAt = l.helper.lanes-1, time.Now()
		return
	}
	q.lanes--
	if q.lanes == 0 {
		t.queues = slices.DeleteFunc(t.queues, func(other *queue) bool { return other == q })
		q.stop()
	}
}

// pipeline uses one connection until it breaks, or until the lane has left its queue.
func (l *lane) pipeline(life context.Context) (gained bool, err error) {
	t, conn := &l.transfer, l.conn
	stop := sync.OnceFunc(func() {
		conn.Close()
		t.mu.Lock()
		defer t.mu.Unlock()
		l.stopped = true
		l.queue.change.Broadcast()
	})
	t.mu.Lock()
	l.stopped = false
	t.mu.Unlock()
	ctx, cancel := context.WithCancel(life)
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() { stop(); close(stopped) })
	defer func() { cancel(); <-stopped }()

	asked := make(chan asking, laneAhead/requestWeight)
	go l.askAll(asked)
	buffer := make([]byte, chunkSize)
	take := func(s part, weight int64, receive func(*part) (refusal, broke error)) {
		var refusal error
		from := s.from
		if err == nil {
			refusal, err = receive(&s)
			l.meter.received.Add(s.from - from)
			gained = gained || s.from > from || refusal != nil
			if err != nil {
				stop()
			}
			if err != nil && (!gained || !isBroken(err)) {
				refusal = err
			}
		}
		l.done(s, s.from-from, weight, refusal)
	}
	for _, e := range conn.first {
		if c := l.unasked[contentKey(e)]; c != nil {
			delete(l.unasked, contentKey(e))
			gained = true
			take(c.part(0), 0, func(s *part) (_, _ error) { return nil, l.store(s, conn.unasked, buffer) })
		} else if err == nil {
			_, _ = io.CopyN(io.Discard, conn.unasked, e.Size) // the next read tells of a failure
		}
	}
	if conn.unasked != nil {
		gained = true
		if err == nil { // the connection has served the list
			err = drain(conn.unasked)
		}
		if err != nil {
			stop()
		}
		t.mu.Lock()
		conn.unasked = nil
		l.queue.change.Broadcast()
		t.mu.Unlock()
	}
	for a := range asked {
		if s := a.parts[0]; len(a.parts) == 1 {
			take(s, s.weight(), func(s *part) (_, _ error) { return l.receive(s, buffer, func() bool { return len(asked) > 0 }) })
		} else {
			if err == nil { // its files are asked for singly after any failure, which is a gain
				gained, err = true, l.receiveBundle(a.parts, buffer)
			}
			if err != nil {
				stop()
			}
			for _, s := range a.parts {
				l.done(s, s.from, max(s.Size, requestWeight), nil)
			}
		}
		l.adapt(a)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.left {
		return gained, nil
	}
	return gained, cmp.Or(err, error(&brokenError{errNoSource}))
}

func (s part) weight() int64 { return max(s.to-s.from, requestWeight) }

// done takes back a part that the lane has asked for, whatever has become of it.
func (l *lane) done(s part, got, weight int64, refusal error) {
	t, q := &l.transfer, l.queue
	t.mu.Lock()
	defer t.mu.Unlock()
	s.out--
	l.ahead, q.weight = l.ahead-weight, max(0, q.weight-max(got, requestWeight))
	if l.helper == nil {
		s.err = cmp.Or(s.err, refusal)
	} else {
		q.lent--
		l.helper.failed = l.helper.failed || refusal != nil
		if q.lanes == 0 && s.from < s.to { // none is left to take it back
			s.err = cmp.Or(s.err, error(&brokenError{errNoSource}))
		}
	}
	if s.err == nil && s.from < s.to {
		s.returned = append(s.returned, s)
		q.push(s.content)
	}
	l.handOn(s.content)
	q.change.Broadcast()
}

// askAll sends requests while there is room. A failure to write shows when the reply is read.
func (l *lane) askAll(asked chan<- asking) {
	defer close(asked)
	for first := true; ; first = false {
		parts := l.next()
		if parts == nil {
			return
		}
		request := l.requestFor(parts, first)
		asked <- asking{parts, weightOf(parts), time.Now()}
		l.conn.ask(request)
	}
}

func (p *pass) requestFor(parts []part, first bool) string {
	s, fields := parts[0], ""
	if s.suspect {
		fields = filelist.VerifyHeader + ": 1\r\n"
	}
	if first && p.list != nil && p.list.edition != "" { // which makes sure that this holder has the list's files
		fields += filelist.EditionHeader + ": " + p.list.edition + "\r\n"
	}
	if len(parts) > 1 {
		files := make([]filelist.Entry, len(parts))
		for i, s := range parts {
			files[i] = p.atSite(s.content)
		}
		return request(filelist.BundleURL(files), fields)
	}
	return request(filelist.ContentURL(p.atSite(s.content), s.from, s.to-s.from), fields)
}

// atSite returns a content with a name that the site has for it.
func (p *pass) atSite(c *content) filelist.Entry {
	return filelist.Entry{Name: cmp.Or(p.list, &listing{}).atSite(c.name), Size: c.Size, Sum: c.Sum}
}

// next waits for the parts of a request and the room for them. It returns none once the connection has stopped, or the lane has nothing left.
func (l *lane) next() []part {
	t, q := &l.transfer, l.queue
	t.mu.Lock()
	defer t.mu.Unlock()
	// Room for the largest part comes first, so that none waits here while another lane is idle.
	for need := int64(partSize); !l.stopped; need = partSize + chunkSize { // waiting for more lets small files' requests go out together
		if l.ahead+need <= min(q.ahead, l.window) {
			if parts := l.take(); parts != nil {
				return parts
			} else if l.ahead == 0 && l.conn.unasked == nil && (l.helper != nil || q.lent == 0) {
				l.leave()
				break
			}
		}
		if l.conn.requests.Buffered() == 0 {
			q.change.Wait()
			continue
		}
		t.mu.Unlock()
		if l.conn.requests.Flush() != nil {
			l.conn.requests.Reset(io.Discard)
		}
		t.mu.Lock()
	}
	return nil
}

// take returns one part, or the whole files of a bundle. The caller holds the transfer's lock.
func (l *lane) take() (parts []part) {
	q, size, names := l.queue, int64(0), 0
	many := len(q.waiting) >= leastBundled && (l.mending == nil || !l.mending.Singly)
	fits := func(c *content) bool {
		if l.helper != nil && (l.helper.failed || c.suspect) {
			return false
		}
		return parts == nil || many && c.mayBeBundled() && parts[0].mayBeBundled() &&
			len(parts) < filelist.MaxBundled && size+c.Size <= filelist.MaxBundle && names < bundledNames
	}
	for s, ok := q.take(fits); ok; s, ok = q.take(fits) {
		parts, size, names = append(parts, s), size+s.Size, names+len(l.atSite(s.content).Name)
	}
	l.ahead += weightOf(parts)
	if l.helper != nil {
		q.lent += len(parts)
	}
	return parts
}

// An asking is a request whose reply is still to come.
type asking struct {
	parts  []part
	weight int64
	at     time.Time
}

func weightOf(parts []part) (weight int64) {
	for _, s := range parts {
		weight += s.weight()
	}
	return weight
}

// adapt keeps a lane from taking more than it gets within aheadTime, so that a slow holder is not left with the last parts.
func (l *lane) adapt(answered asking) {
	l.transfer.mu.Lock()
	defer l.transfer.mu.Unlock()
	if time.Since(answered.at) < aheadTime {
		l.window = min(l.window+answered.weight, laneAhead)
	} else {
		l.window = max(l.window-answered.weight, leastWindow)
	}
	if q := l.queue; l.helper == nil && !l.left && answered.weight >= partSize && time.Since(answered.at) < aheadTime/2 {
		for q.lanes < q.wanted && len(q.waiting) > 0 {
			q.startLane(l.pass, nil, nil)
		}
		q.wanted = 0
	}
	l.queue.change.Broadcast()
}

// receive reads the reply for a part. A refusal concerns only that file.
func (l *lane) receive(s *part, buffer []byte, othersWait func() bool) (refusal, broke error) {
	conn, small, stalled := l.conn, !s.large(), new(atomic.Bool)
	timer := time.AfterFunc(l.stall, func() {
		if small && othersWait() {
			stalled.Store(true)
			conn.Close()
		}
	})
	status, _, body, err := conn.reply()
	timer.Stop()
	switch fault := passingFault(status); {
	case err != nil && stalled.Load():
		l.stall *= 2
		return &brokenError{errUnavailable}, err
	case err != nil:
		return nil, err
	case isBehind(fault):
		return nil, fault
	case fault != nil:
		refusal = fault
	case status == http.StatusFailedDependency:
		refusal = errSiteCannotRead
	case status != http.StatusOK:
		refusal = errNotServed
	default:
		if err := l.store(s, body, buffer); err != nil {
			return nil, err
		}
	}
	return refusal, drain(body)
}

// drain reads the short rest of a reply.
func drain(body io.Reader) error {
	if _, err := io.CopyN(io.Discard, body, maxHeader); !errors.Is(err, io.EOF) {
		return &brokenError{errors.New("the site sends more than it was asked for")}
	}
	return nil
}
