package daemon

import (
	"context"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// A signal wakes one worker. Raising it never blocks, and repeats merge.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// sleep waits for d, and reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool { return signal(nil).pause(ctx, d) }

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
