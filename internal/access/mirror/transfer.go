package mirror

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"lanternwick.org/wick/internal/access/filelist"
)

// Requests are sent without waiting for replies, since a round trip in the mesh takes a second. One connection
// carries at most 8 MiB in a round trip, so several are used. See journal/folder-lists.md.
const (
	lanes     = 4
	laneAhead = 8 << 20 // the bytes that one lane has asked for and not yet got
	// requestWeight is what a request counts for at least, which bounds their number.
	requestWeight = 2 << 10
	// finishers sync files together, which a disk does in one go.
	finishers = 32
)

// A transfer hands out the missing parts to whichever lane has room.
type transfer struct {
	*pass
	complete chan *content
	over     context.CancelCauseFunc
	ahead    int64 // what one lane may have asked for
	coming   map[filelist.Entry]*content

	mu       sync.Mutex
	waiting  []*content
	index    int64  // the next part of the first that waits
	returned []part // by lanes that broke
	open     int    // contents that are neither complete nor refused
	broke    error
}

var errAllHere = errors.New("all parts have come")

// fetch gets the wanted contents and puts them in place. It starts on conn, if there is one.
func (p *pass) fetch(ctx context.Context, wanted []*content, conn *connection) error {
	t := &transfer{pass: p, complete: make(chan *content, len(wanted))}
	var finishing, running sync.WaitGroup
	for range min(finishers, len(wanted)) {
		finishing.Go(func() {
			for c := range t.complete {
				if ctx.Err() == nil {
					p.finish(ctx, c)
				}
			}
		})
	}
	defer finishing.Wait()
	defer close(t.complete)
	var weight int64
	coming := map[filelist.Entry]*content{} // behind the list
	if conn != nil {
		for _, e := range conn.first {
			coming[e] = nil
		}
	}
	for _, c := range wanted {
		missing := c.missing.Load()
		if missing == 0 {
			t.complete <- c
			continue
		}
		t.open, weight = t.open+1, weight+max(missing, requestWeight)
		if _, comes := coming[c.Entry]; comes && missing == c.Size {
			coming[c.Entry] = c
		} else {
			t.waiting = append(t.waiting, c)
		}
	}
	t.coming = coming
	if t.open == 0 {
		return nil
	}

	fetching, over := context.WithCancelCause(ctx)
	defer over(nil)
	t.over = over
	received := p.meter.received.Load()
	p.fetching.Store(true)
	count := min(lanes, 1+weight/laneAhead)
	if t.ahead = laneAhead; conn == nil {
		// All must be dialled anyway. Links send short transfers first, so a follower's few parts then pass readers' downloads.
		parts := (weight + partSize - 1) / partSize
		count = min(lanes, parts)
		share := (parts + count - 1) / count
		t.ahead = min((share+1)*partSize-1, laneAhead) // ask wants room for one more part than it takes
	}
	for range count {
		first := conn
		running.Go(func() { t.lane(fetching, first) })
		conn = nil
	}
	running.Wait()
	p.fetching.Store(false)
	p.result.Received += p.meter.received.Load() - received
	switch err := context.Cause(fetching); {
	case errors.Is(err, errAllHere):
		return nil
	case err != nil:
		return err
	}
	return t.broke
}

// lane fetches parts until none is left. It dials again after a break for as long as that brings anything,
// and a few times if it reaches a holder that is behind.
func (t *transfer) lane(ctx context.Context, conn *connection) {
	for tries := 0; tries < maxStrikes && ctx.Err() == nil; conn = nil {
		var gained bool
		var err error
		if conn == nil {
			conn, err = t.connect(ctx, "")
		}
		if err == nil {
			gained, err = t.pipeline(ctx, conn)
		}
		if err == nil {
			return
		} else if !isBroken(err) {
			t.over(err) // the disk's
		}
		t.mu.Lock()
		t.broke = err
		t.mu.Unlock()
		if tries++; gained {
			tries = 0
		} else if !isBehind(err) {
			return
		}
	}
}

func (t *transfer) pipeline(ctx context.Context, conn *connection) (gained bool, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { conn.Close() })
	room, asked := semaphore.NewWeighted(t.ahead), make(chan part, laneAhead/requestWeight)
	go t.ask(ctx, conn, room, asked)
	buffer := make([]byte, chunkSize)
	var unfinished []part
	take := func(s part, receive func(*part) error) {
		before := s
		if err == nil {
			if err = receive(&s); err != nil {
				stop()
			}
		}
		if gained = gained || s.from > before.from; s.from > before.from && s.missing.Add(before.from-s.from) == 0 {
			t.settle(s.content, true)
		} else if err != nil && s.from < s.to {
			unfinished = append(unfinished, s)
		}
	}
	for _, e := range conn.first {
		if c := t.coming[e]; c != nil {
			take(c.part(0), func(s *part) error { return t.store(s, conn.unasked, buffer) })
		} else if err == nil {
			_, _ = io.CopyN(io.Discard, conn.unasked, e.Size) // the next read tells of a failure
		}
	}
	if conn.unasked != nil && err == nil {
		if err = discard(conn.unasked); err != nil {
			stop()
		}
	}
	gained = gained || conn.unasked != nil // the connection has served the list
	for s := range asked {
		take(s, func(s *part) error { return t.receive(conn, s, buffer) })
		room.Release(s.weight())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.returned = slices.Concat(unfinished, t.returned)
	return gained, err
}

func (s part) weight() int64 { return max(s.to-s.from, requestWeight) }

// ask sends requests while there is room. A failure to write shows when the reply is read.
func (t *transfer) ask(ctx context.Context, conn *connection, room *semaphore.Weighted, asked chan<- part) {
	defer close(asked)
	defer conn.requests.Flush() //nolint:errcheck // as above
	var headers string          // the first request makes sure that this holder has the list's files
	if t.list.edition != "" {
		headers = filelist.EditionHeader + ": " + t.list.edition + "\r\n"
	}
	for ctx.Err() == nil {
		// Room for the largest part is taken first, so that none waits here while another lane is idle.
		if !room.TryAcquire(partSize) {
			_ = conn.requests.Flush()
			if room.Acquire(ctx, partSize+chunkSize) != nil {
				return
			}
			room.Release(chunkSize) // waiting for more lets small files' requests go out together
		}
		s, ok := t.next()
		if !ok {
			return
		}
		room.Release(partSize - s.weight())
		asked <- s
		conn.ask(request(filelist.PartURL(t.list.prefix+s.Name, s.from, s.to-s.from), headers))
		headers = ""
	}
}

func (t *transfer) next() (s part, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for s.from == s.to || s.refused.Load() {
		switch {
		case len(t.returned) > 0:
			s, t.returned = t.returned[0], t.returned[1:]
		case len(t.waiting) == 0:
			return s, false
		default:
			s = t.waiting[0].part(t.index)
			if t.index++; t.index == s.parts() || s.refused.Load() {
				t.waiting, t.index = t.waiting[1:], 0
			}
		}
	}
	return s, true
}

func (t *transfer) receive(conn *connection, s *part, buffer []byte) error {
	status, _, body, err := conn.reply()
	if err != nil {
		return err
	}
	if err := passingFault(status); err != nil {
		return err
	} else if status == http.StatusOK {
		if err := t.store(s, body, buffer); err != nil {
			return err
		}
	} else if s.to = s.from; !s.refused.Swap(true) {
		refusal := errNotServed
		if status == http.StatusFailedDependency {
			refusal = errSiteCannotRead
		}
		for _, e := range s.names {
			t.fail(e, refusal)
		}
		t.settle(s.content, false)
	}
	return discard(body)
}

// discard reads the short rest of a reply.
func discard(body io.Reader) error {
	if _, err := io.CopyN(io.Discard, body, maxHeader); !errors.Is(err, io.EOF) {
		return &brokenError{errors.New("the site sends more than it was asked for")}
	}
	return nil
}

// settle is called once for each content. One that was refused never becomes complete.
func (t *transfer) settle(c *content, complete bool) {
	if complete {
		t.complete <- c
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open--; t.open == 0 {
		t.over(errAllHere)
	}
}
