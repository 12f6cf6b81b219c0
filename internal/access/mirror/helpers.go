package mirror

import (
	"context"
	"time"
)

// Each content is due from one source. If that has much to send, the others take parts off its queue, each as fast as it can.
// Whatever they fail to bring goes back to the queue, and counts against no file.
const (
	worthHelp   = 16 << 20
	helperLanes = 2
	// helperRest follows a helper's failure. It may itself be a follower that is still copying.
	helperRest = 30 * time.Second
)

// A helper is another source's part in a queue. The transfer's lock guards it.
type helper struct {
	stop    context.CancelFunc
	lanes   int
	failed  bool
	endedAt time.Time
}

// IsMuch reports whether enough is left to ask several holders for it.
func (p Progress) IsMuch() bool { return p.AllBytes-p.Bytes > worthHelp }

// findHelp starts the lanes of the sources that can help.
func (t *transfer) findHelp(p *pass) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, q := range t.queues {
		for _, source := range t.sources {
			// A reader cannot choose a holder. Each further connection is another chance of another.
			other, last := source.Name != q.source.Name || p.list != nil, q.helpers[source.Name]
			if other && q.weight > worthHelp && (last == nil || last.lanes == 0 && time.Since(last.endedAt) > helperRest) {
				q.enlist(p, source)
			}
		}
	}
}

func (q *queue) enlist(p *pass, source Source) {
	ctx, stop := context.WithCancel(q.ctx)
	h := &helper{stop: stop, lanes: helperLanes}
	if q.helpers == nil {
		q.helpers = map[string]*helper{}
	} else if last := q.helpers[source.Name]; last != nil {
		last.stop()
	}
	q.helpers[source.Name] = h
	for range helperLanes {
		l := &lane{pass: p, queue: q, helper: h, stall: firstStall, window: firstWindow}
		p.workers.Go(func() {
			if conn, err := l.connect(ctx, source); err == nil {
				l.conn, conn.patience = conn, min(conn.patience, helperRest)
				_, _ = l.pipeline(ctx) // the queue's own lanes get what it has not
			}
			p.transfer.mu.Lock()
			defer p.transfer.mu.Unlock()
			l.leave()
		})
	}
}
