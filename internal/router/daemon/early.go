package daemon

import (
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
)

// earlyLease is how many seconds the stored mark runs ahead. A busy service
// thus never waits for the disk. The price is that for so long after a crash,
// fetches take a second round trip.
const earlyLease = 20

// earlyMark keeps early data from being replayed across a restart: the disk
// always holds a time at least as late as any early data that was acted on.
type earlyMark struct {
	path   string
	stored atomic.Int64
	latest atomic.Int64 // the latest stamp accepted; written under the daemon's lock
	wake   signal
}

func (m *earlyMark) load(path string) error {
	stored, err := loadJSON[int64](path)
	m.path, m.wake = path, newSignal()
	m.stored.Store(stored)
	m.latest.Store(stored)
	return err
}

// note runs under the daemon's lock.
func (m *earlyMark) note(stamp int64) {
	m.latest.Store(max(m.latest.Load(), stamp))
	if stamp != 0 && m.runningOut() {
		m.wake.raise()
	}
}

func (m *earlyMark) runningOut() bool { return m.stored.Load()-m.latest.Load() < earlyLease/2 }

// settle gives up the lease, once nothing more is accepted.
func (m *earlyMark) settle() {
	if m.latest.Load() < m.stored.Load() {
		_ = storeJSON(m.path, m.latest.Load()) // the later mark is safe too
	}
}

// keepEarlyMark moves the stored mark on before stamps catch up with it.
func (d *Daemon) keepEarlyMark() {
	for m := &d.early; m.wake.pause(d.running, never); {
		mark := m.latest.Load() + earlyLease
		if m.runningOut() && d.problems.note(m.path, storeJSON(m.path, mark)) == nil {
			d.With(func(time.Duration, *node.Node) { m.stored.Store(mark) }) // which wakes the waiters
		}
	}
}

// awaitEarlyMark returns once a visitor's early data may be acted on: the mark
// covers it, or the visitor has shown that it is no recording. A slow or full
// disk thus costs one round trip at most. The router may lose touch with the
// mesh meanwhile, and the visitor then waits until it hears a friend, and has caught up again.
func (d *Daemon) awaitEarlyMark(stream *session.Stream) (safe bool) {
	since := d.engine.Now()
	err := d.engine.Await(d.running, func() bool {
		waited := d.engine.Now() - since
		since, d.diskWait = since+waited, d.diskWait+waited
		safe = (stream.EarlyStamp() <= d.early.stored.Load() || stream.Established()) &&
			d.node.Directory().CaughtUp() && d.node.Tunnels().Hears(since)
		return safe || stream.Err() != nil
	})
	return err == nil && safe
}
