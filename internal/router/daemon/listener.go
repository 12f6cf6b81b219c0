package daemon

import (
	"context"
	"fmt"
	"net"

	"lanternwick.org/wick/internal/access/control"
)

// backlog is how many visitors may wait for a Go program's Accept.
const backlog = 128

// listener is a port that a Go program has published.
type listener struct {
	d        *Daemon
	port     port
	visitors chan visit // closed, and sent to, under the daemon's lock
}

// Listen implements control.Router.
func (d *Daemon) Listen(_ context.Context, network, name string, number uint16) (control.Listener, error) {
	service, err := serviceOf(network, number)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	b, err := d.heldBlock(name)
	if err != nil {
		return nil, err
	}
	l := &listener{d, port{b.Address, service}, make(chan visit, backlog)}
	if d.handlerAt(l.port) != nil {
		return nil, fmt.Errorf("%s port %d of %q is already published", network, number, name)
	}
	d.listeners[l.port] = l
	return l, nil
}

func (l *listener) offer(c visit) {
	l.d.mu.Lock()
	taken := l.d.listeners[l.port] == l && len(l.visitors) < backlog
	if taken {
		l.visitors <- c
	}
	l.d.mu.Unlock()
	if !taken {
		c.Abort()
	}
}

func (l *listener) Accept() (control.Stream, error) {
	select {
	case c, ok := <-l.visitors:
		if ok {
			return c, nil
		}
	case <-l.d.running.Done():
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.d.mu.Lock()
	if l.d.listeners[l.port] == l {
		delete(l.d.listeners, l.port)
		close(l.visitors)
	}
	l.d.mu.Unlock()
	for c := range l.visitors {
		c.Abort()
	}
	return nil
}
