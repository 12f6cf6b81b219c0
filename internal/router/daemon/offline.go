package daemon

import (
	"context"
	"fmt"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/router/engine"
)

const (
	// friendsWait is how long after a start, a new friend or the loss of the last one a reader still waits for a tunnel.
	friendsWait = 15 * time.Second
	// redialWait is the wait after that, in which a line that has just come back is dialled again.
	redialWait = 3 * time.Second
)

// awaitMesh returns once the router has caught up with a friend, or has no reason to expect one.
func (d *Daemon) awaitMesh(ctx context.Context) error {
	asked, caughtUp, doubting := d.engine.Now(), false, false
	err := d.engine.AwaitFor(ctx, engine.AnswerWait, func() bool {
		doubting = d.node.CaughtUp() && d.doubting()
		caughtUp = d.node.CaughtUp() && !doubting && d.knowsPassword()
		return caughtUp || d.engine.Now() > asked+redialWait && d.offline()
	})
	switch {
	case err != nil && doubting:
		return errDoubted
	case err != nil:
		return fmt.Errorf("%w: no friend has brought this router up to date", control.ErrUnreachable)
	case !caughtUp:
		return control.ErrOffline
	}
	return nil
}

// offline runs under the lock.
func (d *Daemon) offline() bool {
	return !d.friendUp() && d.engine.Now() > d.friendsChanged+friendsWait
}

// friendUp runs under the lock.
func (d *Daemon) friendUp() bool {
	for _, f := range d.friends {
		if f.up {
			return true
		}
	}
	return false
}
