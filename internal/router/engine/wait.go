package engine

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/stream"
)

// A waiter is a goroutine that waits for the node to reach some state.
type waiter struct {
	ready func() bool
	done  chan struct{}
}

func (w *waiter) release() bool {
	if !w.ready() {
		return false
	}
	close(w.done)
	return true
}

// Await returns once ready holds. That runs under the lock after every flush,
// so it must be quick.
func (e *Engine) Await(ctx context.Context, ready func() bool) error {
	w := &waiter{ready, make(chan struct{})}
	e.mu.Lock()
	if ready() {
		e.mu.Unlock()
		return nil
	}
	e.waiters = append(e.waiters, w)
	e.mu.Unlock()

	var err error
	select {
	case <-w.done:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-e.running.Done():
		err = stream.ErrNotRunning
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiters = slices.DeleteFunc(e.waiters, func(other *waiter) bool { return other == w })
	return err
}

// AwaitFor is Await with a time limit.
func (e *Engine) AwaitFor(ctx context.Context, limit time.Duration, ready func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return e.Await(ctx, ready)
}
