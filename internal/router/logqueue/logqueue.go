// Package logqueue keeps a log that blocks, such as a stopped terminal or a full pipe, from holding up whoever writes to it.
package logqueue

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// mostQueued is how many bytes may wait. Later lines are dropped, and counted.
	mostQueued = 256 << 10
	// closeWait is how long Close waits for the log to take them.
	closeWait = 2 * time.Second
)

// A Queue passes lines on to a log in their order. Each Write is one line.
type Queue struct {
	log io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int
	dropped int
	idle    chan struct{} // nil unless lines are being passed on, and closed when that ends
}

// New returns a queue for log.
func New(log io.Writer) *Queue { return &Queue{log: log} }

// Write never waits for the log, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= mostQueued {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, slices.Clone(line)), q.size+len(line)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.passOn()
	}
	return len(line), nil
}

func (q *Queue) passOn() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, line := range lines {
			_, _ = q.log.Write(line) // there is nowhere to say so
		}
	}
}

// take empties the queue. If it was empty, the caller must end.
func (q *Queue) take() [][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.lines
	if q.dropped > 0 {
		lines = append(lines, fmt.Appendf(nil, "%d lines are missing here, because the log was blocked\n", q.dropped))
	}
	q.lines, q.size, q.dropped = nil, 0, 0
	if len(lines) == 0 {
		close(q.idle)
		q.idle = nil
	}
	return lines
}

// Close gives the log a moment to take what is queued.
func (q *Queue) Close() {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(closeWait):
		}
	}
}
