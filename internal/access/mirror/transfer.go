package mirror

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

// Requests are sent without waiting for replies, since a round trip in the mesh takes a second. One connection
// carries at most 8 MiB in a round trip, so several are used. See journal/folder-lists.md.
const (
	lanes     = 4
	laneAhead = 8 << 20 // the bytes that one lane has asked for and not yet got
	// On a slow line it asks only for what comes within aheadTime.
	aheadTime   = 4 * time.Second
	firstWindow = 2*partSize + chunkSize
	leastWindow = partSize + chunkSize
	// requestWeight is what a request counts for at least, which bounds their number.
	requestWeight = 2 << 10
	// Each change's small files have a queue of their own, so that they wait for no earlier file. A source has up to this many.
	smallQueues = 4
	// A small file whose reply has not begun by then is left for later if others wait behind it. Each time doubles that for its lane.
	firstStall = 10 * time.Second
	// So much takes no more round trips through Source.Near than a new connection does.
	nearFiles = 4
	nearBytes = 256 << 10
)

// A transfer fetches parts. Each queue has one source and up to four connections, called lanes.
type transfer struct {
	mu      sync.Mutex
	queues  []*queue
	added   int
	sources []Source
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
	wanted  int   // the lanes that it starts once its line has shown itself to be fast
	ahead   int64 // what one lane may have asked for

	helpers map[string]*helper
	lent    int // parts that their lanes have asked for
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
	single   bool   // a bundle has not brought it
	verified bool   // one has, and its file has yet to be synced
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
		switch {
		case p.lasting && q.round == 0 && parts <= lanes: // readers wait for a follower's copy of an edit, so that goes first
		case p.lasting && q.round == 0: // on a slow line, a follower's lanes would leave a reader's download little of it
			count, q.wanted = 1, int(count)
		case conn != nil: // any other would cost a round trip
			count, q.ahead = min(lanes, 1+q.weight/laneAhead), laneAhead
		}
		for int64(q.lanes) < count {
			q.startLane(p, conn, unasked)
			conn = nil
		}
		q.change.Broadcast()
	}
	if conn != nil {
		conn.Close()
	}
}

// startLane runs under the transfer's lock.
func (q *queue) startLane(p *pass, conn *connection, unasked map[filelist.Entry]*content) {
	l := &lane{pass: p, queue: q, conn: conn, unasked: unasked, stall: firstStall, window: laneAhead}
	if q.weight > worthHelp {
		l.window = firstWindow
	}
	q.lanes++
	p.workers.Go(l.run)
}

func (t *transfer) queueFor(ctx context.Context, c *content, shared bool) *queue {
	round, small := c.urgency, []*queue(nil)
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
	isGone := func(name string) bool {
		return !slices.ContainsFunc(sources, func(s Source) bool { return s.Name == name })
	}
	t.sources = sources
	t.queues = slices.DeleteFunc(t.queues, func(q *queue) bool {
		for name, h := range q.helpers {
			if isGone(name) {
				h.stop()
			}
		}
		if isGone(q.source.Name) {
			q.stop()
		}
		return isGone(q.source.Name)
	})
}

// take returns the next part to ask for, if its content fits. The caller holds the transfer's lock.
func (q *queue) take(fits func(*content) bool) (part, bool) {
	for len(q.waiting) > 0 {
		c := q.waiting[0]
		var s part
		switch {
		case c.over || c.err != nil || len(c.returned) == 0 && c.index == c.parts():
			heap.Pop(&q.waiting)
			c.waits = false
			continue
		case !fits(c):
			return part{}, false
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
