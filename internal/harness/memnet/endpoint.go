package memnet

import (
	"net"
	"os"
	"sync"
	"time"
)

// An endpoint is what all sockets share: their process, their addresses, and a way to wait until a deadline.
type endpoint struct {
	process          *Process
	local, remote    net.Addr
	changed          sync.Cond
	reading, writing deadline
	closed           bool
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

// register runs under the lock.
func (e *endpoint) register(p *Process, s socket, local, remote net.Addr) {
	e.process, e.local, e.remote, e.changed.L = p, local, remote, &p.machine.mu
	p.opened++
	p.open[s] = p.opened
}

// unregister runs under the lock.
func (e *endpoint) unregister(s socket) {
	e.closed = true
	delete(e.process.open, s)
	e.changed.Broadcast()
}

// await runs under the lock, and returns once ready holds.
func (e *endpoint) await(op string, limit *deadline, ready func() bool) error {
	for ; ; e.changed.Wait() {
		switch {
		case e.closed:
			return failure(op, net.ErrClosed)
		case !limit.at.IsZero() && time.Until(limit.at) <= 0:
			return failure(op, os.ErrDeadlineExceeded)
		case ready():
			return nil
		}
	}
}

func (e *endpoint) setDeadlines(at time.Time, limits ...*deadline) error {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for _, limit := range limits {
		limit.at = at
		if limit.timer != nil {
			limit.timer.Stop()
		}
		if !at.IsZero() {
			limit.timer = time.AfterFunc(time.Until(at), e.wake)
		}
	}
	return nil
}

func (e *endpoint) wake() {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	e.changed.Broadcast()
}

func (e *endpoint) SetDeadline(t time.Time) error      { return e.setDeadlines(t, &e.reading, &e.writing) }
func (e *endpoint) SetReadDeadline(t time.Time) error  { return e.setDeadlines(t, &e.reading) }
func (e *endpoint) SetWriteDeadline(t time.Time) error { return e.setDeadlines(t, &e.writing) }
func (e *endpoint) LocalAddr() net.Addr                { return e.local }
func (e *endpoint) RemoteAddr() net.Addr               { return e.remote }
