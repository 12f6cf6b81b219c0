package mirror

import (
	"cmp"
	"container/heap"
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

// Requests are sent without waiting for replies, since a round trip in the mesh takes a second. One connection
// carries at most 8 MiB in a round trip, so several are used. See journal/folder-lists.md.
const (
	lanes     = 4
	laneAhead = 8 << 20 // the bytes that one lane has asked for and not yet got
	// requestWeight is what a request counts for at least, which bounds their number.
	requestWeight = 2 << 10
	// Each change's small files have a queue of their own, so that they wait for no earlier file. A source has up to this many.
	smallQueues = 4
	// A small file whose reply has not begun by then is left for later if others wait behind it. Each time doubles that for its lane.
	firstStall = 10 * time.Second
)

// A transfer fetches parts. Each queue has one source and up to four connections, called lanes.
type transfer struct {
	mu     sync.Mutex
	queues []*queue
	added  int
}

type queue struct {
	source Source
	round  int // whose small files it has, or 0 if it has large ones
	stop   context.CancelFunc
	ctx    context.Context //nolint:containedctx // it is the queue's life, which lanes that start later share
	change *sync.Cond

	waiting waiting
	weight  int64 // of what waits or is on its way
	lanes   int
	ahead   int64 // what one lane may have asked for
}

// fetching is how far the transfer has come with one content.
type fetching struct {
	queue    *queue
	order    int
	index    int64  // the next part to ask for
	returned []part // by lanes that broke
	out      int    // parts that lanes have asked for
	waits    bool   // it is in its queue's heap
	over     bool   // it has been handed on
	err      error
}

// waiting is a heap that gives the smallest content first, and those of about one size in the order of their names.
type waiting []*content

func (w waiting) Len() int      { return len(w) }
func (w waiting) Swap(i, j int) { w[i], w[j] = w[j], w[i] }
func (w *waiting) Push(c any)   { *w = append(*w, c.(*content)) }
func (w waiting) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(w[i].Size/chunkSize, w[j].Size/chunkSize), cmp.Compare(w[i].order, w[j].order)) < 0
}

func (w *waiting) Pop() any {
	last := (*w)[len(*w)-1]
	*w = (*w)[:len(*w)-1]
	return last
}

func (q *queue) push(c *content) {
	if !c.waits {
		c.waits = true
		heap.Push(&q.waiting, c)
	}
}

// add queues contents, and starts the lanes that they need. If there is a connection, they all share its queue.
func (t *transfer) add(ctx context.Context, p *pass, contents []*content, conn *connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	unasked := map[filelist.Entry]*content{} // which come behind the list
	if conn != nil {
		for _, e := range conn.first {
			unasked[contentKey(e)] = nil
		}
	}
	var grown []*queue
	for _, c := range contents {
		missing := c.missing.Load()
		if missing > 0 && c.source.Dial == nil {
			c.err = errNoSource
		}
		if missing == 0 || c.err != nil {
			p.handOn(c)
			continue
		}
		t.added++
		c.queue, c.order = t.queueFor(ctx, c, conn != nil), t.added
		if had, comes := unasked[c.Entry]; comes && had == nil && missing == c.Size {
			unasked[c.Entry], c.index, c.out = c, 1, 1
		} else {
			c.queue.push(c)
		}
		c.queue.weight += max(missing, requestWeight)
		if !slices.Contains(grown, c.queue) {
			grown = append(grown, c.queue)
		}
	}
	for _, q := range grown {
		// Links send short transfers first, so a few parts on several connections pass readers' downloads.
		parts := (q.weight + partSize - 1) / partSize
		count := min(lanes, parts)
		q.ahead = min(((parts+count-1)/count+1)*partSize-1, laneAhead) // a lane wants room for one more part than it takes
		if conn != nil {                                               // any other would cost a round trip
			count, q.ahead = min(lanes, 1+q.weight/laneAhead), laneAhead
		}
		for ; int64(q.lanes) < count; q.lanes++ {
			l := &lane{pass: p, queue: q, conn: conn, unasked: unasked, stall: firstStall}
			p.workers.Go(l.run)
			conn = nil
		}
		q.change.Broadcast()
	}
	if conn != nil {
		conn.Close()
	}
}

func (t *transfer) queueFor(ctx context.Context, c *content, shared bool) *queue {
	round, small := c.round, []*queue(nil)
	if c.large() || shared {
		round = 0
	}
	for _, q := range t.queues {
		if q.source.Name == c.source.Name && q.round == round {
			return q
		} else if q.source.Name == c.source.Name && q.round != 0 {
			small = append(small, q)
		}
	}
	if round != 0 && len(small) == smallQueues {
		return small[smallQueues-1]
	}
	q := &queue{source: c.source, round: round, change: sync.NewCond(&t.mu)}
	q.ctx, q.stop = context.WithCancel(ctx)
	t.queues = append(t.queues, q)
	return q
}

// handOn has a content finished once no lane has any of it, and none will. The caller holds the transfer's lock.
func (p *pass) handOn(c *content) {
	if c.over || c.out > 0 || c.err == nil && c.missing.Load() > 0 {
		return
	}
	c.over = true
	if c.err != nil {
		p.finished.put(c)
	} else {
		p.finishing(c)
	}
}

// giveUp has no more of a content asked for.
func (t *transfer) giveUp(p *pass, c *content, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.over {
		return
	}
	c.err = cmp.Or(c.err, why)
	if c.queue != nil { // or else it is yet to be added
		p.handOn(c)
	}
}

// keepOnly ends the queues of all other sources.
func (t *transfer) keepOnly(sources []Source) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queues = slices.DeleteFunc(t.queues, func(q *queue) bool {
		gone := !slices.ContainsFunc(sources, func(s Source) bool { return s.Name == q.source.Name })
		if gone {
			q.stop()
		}
		return gone
	})
}

// take returns the next part to ask for. The caller holds the transfer's lock.
func (q *queue) take() (part, bool) {
	for len(q.waiting) > 0 {
		c := q.waiting[0]
		var s part
		switch {
		case c.over || c.err != nil || len(c.returned) == 0 && c.index == c.parts():
			heap.Pop(&q.waiting)
			c.waits = false
			continue
		case len(c.returned) > 0:
			s, c.returned = c.returned[0], c.returned[1:]
		default:
			s = c.part(c.index)
			c.index++
		}
		if s.from < s.to {
			c.out++
			return s, true
		}
	}
	return part{}, false
}

// A lane is one connection of a queue at a time.
type lane struct {
	*pass
	queue   *queue
	conn    *connection
	unasked map[filelist.Entry]*content
	stall   time.Duration

	// The transfer's lock guards these.
	ahead   int64 // the weight of what it has asked for
	stopped bool  // its connection is of no more use
	left    bool  // it has found nothing more to do, and its queue no longer counts it
}

// run fetches parts until none is left. It dials again after a break for as long as that brings anything.
// A break that brings nothing is blamed on the file that was due, and a second one on the source.
func (l *lane) run() {
	var err error
	for fruitless := 0; fruitless < 2; l.conn = nil {
		if l.conn == nil {
			l.conn, err = l.connect(l.queue.ctx, l.queue.source)
			if err != nil {
				break
			}
		}
		var gained bool
		gained, err = l.pipeline()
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

// leave takes the lane from its queue, and the queue from the transfer if that was its last. The caller holds the transfer's lock.
func (l *lane) leave() {
	t, q := &l.transfer, l.queue
	if l.left {
		return
	}
	l.left = true
	q.lanes--
	if q.lanes == 0 {
		t.queues = slices.DeleteFunc(t.queues, func(other *queue) bool { return other == q })
		q.stop()
	}
}

// pipeline uses one connection until it breaks, or until the lane has left its queue.
func (l *lane) pipeline() (gained bool, err error) {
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
	ctx, cancel := context.WithCancel(l.queue.ctx)
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() { stop(); close(stopped) })
	defer func() { cancel(); <-stopped }()

	asked := make(chan part, laneAhead/requestWeight)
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
	for s := range asked {
		take(s, s.weight(), func(s *part) (_, _ error) { return l.receive(s, buffer, func() bool { return len(asked) > 0 }) })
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
	s.err = cmp.Or(s.err, refusal)
	if s.err == nil && s.from < s.to {
		s.returned = append(s.returned, s)
		q.push(s.content)
	}
	l.handOn(s.content)
	q.change.Broadcast()
}

// askAll sends requests while there is room. A failure to write shows when the reply is read.
func (l *lane) askAll(asked chan<- part) {
	defer close(asked)
	for first := true; ; first = false {
		s, ok := l.next()
		if !ok {
			return
		}
		asked <- s
		l.conn.ask(l.requestFor(s, first))
	}
}

func (p *pass) requestFor(s part, first bool) string {
	var fields string
	if s.suspect {
		fields = filelist.VerifyHeader + ": 1\r\n"
	}
	if first && p.list != nil && p.list.edition != "" { // which makes sure that this holder has the list's files
		fields += filelist.EditionHeader + ": " + p.list.edition + "\r\n"
	}
	if p.mending != nil && p.mending.fromHistory {
		return request(historyPrefix+filelist.ContentURL(p.atSite(s.content), s.from, s.to-s.from), fields)
	}
	return request(filelist.ContentURL(p.atSite(s.content), s.from, s.to-s.from), fields)
}

// atSite returns a content with a name that the site has for it.
func (p *pass) atSite(c *content) filelist.Entry {
	return filelist.Entry{Name: cmp.Or(p.list, &listing{}).prefix + c.name, Size: c.Size, Sum: c.Sum}
}

// next waits for a part and the room for it. It reports false once the connection has stopped, or the lane has nothing left.
func (l *lane) next() (part, bool) {
	t, q := &l.transfer, l.queue
	t.mu.Lock()
	defer t.mu.Unlock()
	// Room for the largest part comes first, so that none waits here while another lane is idle.
	for need := int64(partSize); !l.stopped; need = partSize + chunkSize { // waiting for more lets small files' requests go out together
		if l.ahead+need <= q.ahead {
			if s, ok := q.take(); ok {
				l.ahead += s.weight()
				return s, true
			} else if l.ahead == 0 && l.conn.unasked == nil {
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
	return part{}, false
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
