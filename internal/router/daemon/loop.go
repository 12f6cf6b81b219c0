package daemon

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/udp"
)

const never = time.Duration(math.MaxInt64)

// wire is the node's way to the current socket, and counts what passes.
type wire struct {
	udp.Socket
	sent, received traffic
}

type traffic struct{ datagrams, bytes uint64 }

func (t *traffic) add(datagram []byte) {
	t.datagrams++
	t.bytes += uint64(len(datagram))
}

func (w *wire) Send(to netip.AddrPort, datagram []byte) {
	w.sent.add(datagram)
	w.Socket.Send(to, datagram)
}

func (d *Daemon) now() time.Duration { return time.Since(d.started) }

// noticeSleep returns now. That clock stands still while a laptop sleeps, and the
// wall clock does not, so a gap between them means that news may have been missed.
func (d *Daemon) noticeSleep() time.Duration {
	clock := time.Now()
	now := clock.Sub(d.started)
	slept := time.Duration(clock.UnixNano()-d.started.UnixNano()) - now
	if slept > d.slept+time.Second {
		d.node.Directory().Resync()
	}
	d.slept = slept
	d.node.Advance(now)
	return now
}

// With runs f with the node locked, then sends what f gave rise to. It does
// nothing while the router is not running.
func (d *Daemon) With(f func(now time.Duration, n *node.Node)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.stopped && d.wire.Socket != nil {
		now := d.noticeSleep()
		f(now, d.node)
		d.flush(now)
	}
}

// turn is one round of the event loop.
func (d *Daemon) turn(batch []udp.Datagram, rang bool) {
	d.With(func(now time.Duration, n *node.Node) {
		if now >= d.alarmAt {
			d.admission.rang(now-d.alarmAt, d.started.Add(now))
			d.contention.note(now, d.admission.lateness.Mean())
		}
		if rang {
			d.alarmAt = never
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
			d.wire.received.add(datagram.Data)
			if !tunnel.IsPatient(datagram.Data) {
				unread = datagram.Waited
			}
			d.counters.UnreadMicros += uint64(unread.Microseconds())
			n.Tunnels().ReceiveAfter(now, datagram.Waited, datagram.From, datagram.Data)
		}
	})
}

// flushSoon sends what connections have done once their goroutines have nothing more to do.
// A page that a program writes in pieces then crosses the mesh as one, with its end. It runs under the lock.
func (d *Daemon) flushSoon() {
	if !d.owesFlush {
		d.owesFlush = true
		d.unflushed.raise()
	}
}

func (d *Daemon) keepFlushed() {
	for d.unflushed.pause(d.running, never) {
		d.mu.Lock()
		if d.owesFlush {
			d.flush(d.now())
		}
		d.mu.Unlock()
	}
}

func (d *Daemon) flush(now time.Duration) {
	if d.owesFlush = false; d.stopped {
		return
	}
	d.meter(now)
	d.node.Flush(now)
	d.wire.Flush()
	// Nearly every packet puts some deadline off a little. Moving the alarm each
	// time would cost more than a needless ring, so it moves back only by much.
	if deadline := d.node.Deadline(); deadline < d.alarmAt || deadline-d.alarmAt > d.alarmAt-now {
		d.alarmAt = deadline
		d.wire.WakeIn(deadline - now)
	}
	if len(d.waiters) > 0 {
		d.waiters = slices.DeleteFunc(d.waiters, (*waiter).release)
	}
}

// bind moves the tunnels to a new socket. Friends follow as they would any
// change of address.
func (d *Daemon) bind(address string) error {
	socket, err := udp.Listen(address)
	if err != nil {
		return fmt.Errorf("cannot listen for friends: %w: %s", err, home.WhyCannotListen(address, err, "wick set listen %s"))
	}
	d.mu.Lock()
	old := d.wire.Socket
	d.wire.Socket, d.alarmAt = socket, never
	d.reach.Bind(socket.Addr().Addr())
	d.node.Tunnels().SetPort(d.now(), socket.Addr().Port(), netip.AddrPort{})
	d.flush(d.now())
	d.mu.Unlock()
	go socket.Run(d.turn)
	if old != nil {
		return old.Close()
	}
	return nil
}

// boundTo may only be called while reloading, which keeps the socket in place.
func (d *Daemon) boundTo(address string) bool {
	return d.wire.Socket != nil && d.wire.Addr().String() == address
}
