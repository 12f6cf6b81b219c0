package folder

import (
	"context"
	"sync"
	"time"
)

// rounds does one piece of work again and again, but only while somebody asks. All who ask meanwhile share the next round.
type rounds[T any] struct {
	mu      sync.Mutex
	next    *round[T]
	running bool
	rested  time.Time
}

// A round's value has what was asked of it, and once it is done, its outcome.
type round[T any] struct {
	value T
	done  chan struct{}
}

// join returns a round that has not begun, and lets ask add to it. The work returns how long the next round must wait.
func (q *rounds[T]) join(stop <-chan struct{}, ask func(*T), work func(*T) (rest time.Duration)) *round[T] {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &round[T]{done: make(chan struct{})}
	}
	ask(&q.next.value)
	if !q.running {
		q.running = true
		go q.run(stop, work)
	}
	return q.next
}

func (q *rounds[T]) run(stop <-chan struct{}, work func(*T) time.Duration) {
	for more := true; more; {
		pause(stop, time.Until(q.rested))
		q.mu.Lock()
		now := q.next
		q.next = nil
		q.mu.Unlock()
		rest := work(&now.value)
		q.mu.Lock()
		more = q.next != nil
		q.rested, q.running = time.Now().Add(rest), more
		q.mu.Unlock()
		close(now.done)
	}
}

// await reports whether the round is done before ctx.
func (r *round[T]) await(ctx context.Context) bool {
	select {
	case <-r.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// awaitFor lets others have the errand's turn meanwhile.
func (r *round[T]) awaitFor(ctx context.Context, e *errand, patience time.Duration) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	e.aside(elsewhere, func() { done = r.await(ctx) })
	return done
}

// pause reports whether the time has passed before the signal to stop.
func pause(stop <-chan struct{}, d time.Duration) bool {
	select {
	case <-stop:
		return false
	case <-time.After(d):
		return true
	}
}
