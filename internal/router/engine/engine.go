// Package engine runs a node in real time: it gives it a socket, a clock and a lock, and makes a net.Conn of each stream.
// It knows nothing of a member's directory or of what is published, which are the daemon's business.
//
// One mutex guards the node. Whoever holds it may not touch the disk or wait
// for anything, and flushes the node before letting go (see With).
package engine

import (
	"context"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/node"
)

// Options are an engine's ties to the rest of the router.
type Options struct {
	// Offline reports, under the lock, whether readers should stop waiting for a friend to come up.
	Offline func() bool
	// BeforeFlush runs under the lock each time that the node is about to send.
	BeforeFlush func(now time.Duration)
	// Contended is told when the processor becomes scarce, and when that ends. It may be nil.
	Contended func(bool)
}

// Counts are totals since the start.
type Counts struct {
	Sent, Received    Traffic
	Dialled, Accepted uint64        // connections
	Unread            time.Duration // how long datagrams lay in the socket
	HeldBack          time.Duration // how long connections waited for a starved router
}

// Engine is a running node.
type Engine struct {
	options   Options
	started   time.Time
	running   context.Context // ends when the router stops
	unflushed chan struct{}   // see flushSoon
	jobs      sync.WaitGroup  // see Work

	mu         sync.Mutex // guards all below
	node       *node.Node
	wire       wire
	owesFlush  bool
	alarmAt    time.Duration
	wokeAt     time.Duration
	slept      time.Duration // how far the wall clock has run ahead of now
	uptimeLead time.Duration // likewise for uptime, as of the last sleep
	waiters    []*waiter
	admission  admission
	contention contention
	stopped    bool
	counts     Counts
}

// New returns an engine that does nothing until Start and Bind. The end of running resets its connections.
func New(running context.Context, options Options) *Engine {
	e := &Engine{options: options, started: time.Now(), uptimeLead: uptime(), running: running, unflushed: make(chan struct{}, 1)}
	e.wire.sent, e.contention.tell = &e.counts.Sent, options.Contended
	return e
}

// Start makes the node, which may only be used under the lock. The node calls the functions in config under the lock too.
func (e *Engine) Start(config node.Config) (_ *node.Node, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	config.Wire = &e.wire
	e.node, err = node.New(e.Now(), config)
	return e.node, err
}

// Lock takes the lock in order to look at the node, or at what its callbacks read. To change the node, use With.
func (e *Engine) Lock() { e.mu.Lock() }

// Unlock undoes Lock.
func (e *Engine) Unlock() { e.mu.Unlock() }

// Counts runs under the lock.
func (e *Engine) Counts() Counts {
	counts := e.counts
	counts.HeldBack = e.admission.heldBack
	return counts
}

// leaveWait bounds how long a stopping router waits for the other ends of its connections, which may be gone or not reading.
const leaveWait = 5 * time.Second

// Leave goes on relaying until those ends have heard that their connections are over.
func (e *Engine) Leave() {
	w := &waiter{done: make(chan struct{})}
	e.With(func(_ time.Duration, n *node.Node) {
		n.Leave()
		w.ready, e.waiters = n.Left, append(e.waiters, w)
	})
	if w.ready == nil {
		return // it never ran
	}
	select {
	case <-w.done:
	case <-time.After(leaveWait):
	}
}

// Stop silences the node and closes the socket. It reports whether the node ever ran.
func (e *Engine) Stop() (ran bool) {
	e.mu.Lock()
	e.stopped = true
	socket := e.wire.Socket
	e.mu.Unlock()
	if socket != nil {
		_ = socket.Close()
	}
	e.awaitJobs()
	return socket != nil
}
