package daemon

import (
	"context"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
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

// await returns once ready holds. That runs under the lock after every flush,
// so it must be quick.
func (d *Daemon) await(ctx context.Context, ready func() bool) error {
	w := &waiter{ready, make(chan struct{})}
	d.mu.Lock()
	if ready() {
		d.mu.Unlock()
		return nil
	}
	d.waiters = append(d.waiters, w)
	d.mu.Unlock()

	var err error
	select {
	case <-w.done:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-d.running.Done():
		err = control.ErrNotRunning
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiters = slices.DeleteFunc(d.waiters, func(other *waiter) bool { return other == w })
	return err
}

// A signal wakes one worker. Raising it never blocks, and repeats merge.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// pause waits for d or the signal, and reports false if ctx ended first.
func (s signal) pause(ctx context.Context, d time.Duration) bool {
	var elapsed <-chan time.Time
	if d != never {
		elapsed = time.After(d)
	}
	select {
	case <-s:
	case <-elapsed:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (d *Daemon) awaitFor(ctx context.Context, limit time.Duration, ready func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return d.await(ctx, ready)
}
