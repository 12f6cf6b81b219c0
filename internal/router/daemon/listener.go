package daemon

import (
	"context"
	"fmt"
	"net"

	"lanternwick.org/wick/internal/access/control"
)

// backlog is how many visitors wait for a Go program's Accept even if they have left. Others wait for as long as they stay.
const backlog = 128

// listener is a port that a Go program has published.
type listener struct {
	d        *Daemon
	port     port
	visitors chan visit
	closed   chan struct{}
}

// Listen implements control.Router.
func (d *Daemon) Listen(_ context.Context, network, name string, number uint16) (control.Listener, error) {
	service, err := serviceOf(network, number)
	if err != nil {
		return nil, err
	}
	d.engine.Lock()
	defer d.engine.Unlock()
	b, err := d.heldBlock(name)
	if err != nil {
		return nil, err
	}
	l := &listener{d, port{b.Address, service}, make(chan visit, backlog), make(chan struct{})}
	if d.handlerAt(l.port) != nil {
		return nil, fmt.Errorf("%s port %d of %q is already published", network, number, name)
	}
	d.listeners[l.port] = l
	return l, nil
}

// offer needs no bound of its own, since the node's pool limits how many visitors there are.
func (l *listener) offer(c visit) {
	select {
	case l.visitors <- c:
	default:
		left := newSignal()
		c.WhenOver(left.raise)
		select {
		case l.visitors <- c:
		case <-left:
			c.Abort()
		case <-l.closed:
			c.Refuse()
		}
	}
	select {
	case <-l.closed:
		l.refuseWaiting()
	default:
	}
}

// refuseWaiting sends on to any other holder the visitors of whom nothing has been read.
func (l *listener) refuseWaiting() {
	for {
		select {
		case c := <-l.visitors:
			c.Refuse()
		default:
			return
		}
	}
}

func (l *listener) Accept() (control.Stream, error) {
	select {
	case c := <-l.visitors:
		return c, nil
	case <-l.closed:
	case <-l.d.running.Done():
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.d.engine.Lock()
	if l.d.listeners[l.port] == l {
		delete(l.d.listeners, l.port)
		close(l.closed)
	}
	l.d.engine.Unlock()
	l.refuseWaiting()
	return nil
}
