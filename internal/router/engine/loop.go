package engine

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/router/udp"
)

// Now is the node's time.
func (e *Engine) Now() time.Duration { return time.Since(e.started) }

// noticeSleep returns now. That clock stands still while a laptop sleeps, and the
// wall clock does not, so a gap between them means that news may have been missed.
func (e *Engine) noticeSleep() time.Duration {
	clock := time.Now()
	now := clock.Sub(e.started)
	slept := time.Duration(clock.UnixNano()-e.started.UnixNano()) - now
	if slept > e.slept+time.Second {
		e.wokeAt = now
		e.node.MayHaveStood(slept - e.slept)
	}
	if (slept - e.slept).Abs() > time.Second {
		lead := uptime() - now
		e.node.Slept(max(0, lead-e.uptimeLead))
		e.uptimeLead = lead
	}
	e.slept = slept
	e.node.Advance(now)
	return now
}

// WokeAt returns when the machine last woke from sleep, or 0. It needs the lock.
func (e *Engine) WokeAt() time.Duration { return e.wokeAt }

// With runs f with the node locked, then sends what f gave rise to. It does
// nothing while the router is not running.
func (e *Engine) With(f func(now time.Duration, n *node.Node)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.stopped && e.wire.Socket != nil {
		now := e.noticeSleep()
		f(now, e.node)
		e.flush(now)
	}
}

// turn is one round of the event loop.
func (e *Engine) turn(batch []udp.Datagram, rang bool) {
	e.With(func(now time.Duration, n *node.Node) {
		if now >= e.alarmAt {
			e.admission.rang(now-e.alarmAt, e.started.Add(now))
			e.contention.note(now, e.admission.lateness.Mean())
		}
		if rang {
			e.alarmAt = sched.Never
		}
		// A patient datagram is late only by as much as what woke us.
		unread := time.Duration(0)
		if i := slices.IndexFunc(batch, func(d udp.Datagram) bool { return !tunnel.IsPatient(d.Data) }); i >= 0 {
			unread = batch[i].Waited
		}
		for _, datagram := range batch {
			n.Tunnels().Foresee(datagram.Data)
		}
		for _, datagram := range batch {
			e.counts.Received.add(datagram.Data)
			if !tunnel.IsPatient(datagram.Data) {
				unread = datagram.Waited
			}
			e.counts.Unread += unread
			n.Tunnels().ReceiveAfter(now, datagram.Waited, datagram.From, datagram.Data)
		}
	})
}

// Receive takes datagrams that came by another carrier than the socket.
func (e *Engine) Receive(from tunnel.Way, datagrams [][]byte) {
	e.With(func(now time.Duration, n *node.Node) {
		for _, datagram := range datagrams {
			e.counts.Received.add(datagram)
			n.Tunnels().ReceiveBy(now, from, datagram)
		}
	})
}

// flushSoon sends what connections have done once their goroutines have nothing more to do.
// A page that a program writes in pieces then crosses the mesh as one, with its end. It runs under the lock.
func (e *Engine) flushSoon() {
	if !e.owesFlush {
		e.owesFlush = true
		select {
		case e.unflushed <- struct{}{}:
		default:
		}
	}
}

// KeepFlushed sends what connections have done, until the router stops.
func (e *Engine) KeepFlushed() {
	for {
		select {
		case <-e.unflushed:
		case <-e.running.Done():
			return
		}
		e.mu.Lock()
		if e.owesFlush {
			e.flush(e.Now())
		}
		e.mu.Unlock()
	}
}

func (e *Engine) flush(now time.Duration) {
	e.owesFlush = false
	if e.stopped {
		return
	}
	e.options.BeforeFlush(now)
	e.node.Flush(now)
	e.wire.Flush()
	// Nearly every packet puts some deadline off a little. Moving the alarm each
	// time would cost more than a needless ring, so it moves back only by much.
	if deadline := e.node.Deadline(); deadline < e.alarmAt || deadline-e.alarmAt > e.alarmAt-now {
		e.alarmAt = deadline
		e.wire.WakeIn(deadline - now)
	}
	if len(e.waiters) > 0 {
		e.waiters = slices.DeleteFunc(e.waiters, (*waiter).release)
	}
}
