package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
)

// shortageMemory is how long a logged refusal keeps further ones out of the log.
const shortageMemory = time.Minute

var errShortage = errors.New("the router has run out of file descriptors, and is refusing new connections: " +
	"close the program that holds so many, or raise the limit (ulimit -Hn, or LimitNOFILE for a service) and restart the router")

// descriptors keeps the last few file descriptors from connections, so that the
// router can still save its files and answer commands.
type descriptors struct {
	log     *slog.Logger
	mu      sync.Mutex
	refused time.Time
	logged  time.Time
}

// admit says whether there is room for one more connection.
func (r *descriptors) admit() error {
	if !descriptorsAreScarce() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refused = time.Now()
	if time.Since(r.logged) > shortageMemory {
		r.logged = r.refused
		r.log.Warn(errShortage.Error())
	}
	return errShortage
}

// problem is nil unless connections are being refused. One that has just ended may have left a gap.
func (r *descriptors) problem() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.refused) < time.Second || descriptorsAreScarce() {
		return errShortage
	}
	return nil
}

// rationedListener resets the connections for which there is no room.
type rationedListener struct {
	net.Listener
	room *descriptors
}

func (l rationedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || l.room.admit() == nil || err != nil {
			return conn, err
		}
		relay.Abort(conn)
	}
}

// rationedRouter is the router as the control socket offers it: there, each stream holds a descriptor.
type rationedRouter struct{ *Daemon }

func (r rationedRouter) Dial(ctx context.Context, network, host string, port uint16) (control.Stream, error) {
	if err := r.descriptors.admit(); err != nil {
		return nil, err
	}
	return r.Daemon.Dial(ctx, network, host, port)
}

func (r rationedRouter) Open(ctx context.Context, host string, port uint16) (control.Stream, error) {
	if err := r.descriptors.admit(); err != nil {
		return nil, err
	}
	return r.Daemon.Open(ctx, host, port)
}
