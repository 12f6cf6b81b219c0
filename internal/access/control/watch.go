package control

import (
	"context"
	"errors"
	"net"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

// PulseEvery is how often a watched router reports, give or take a quarter of a second.
const PulseEvery = time.Second

// A Watcher reports its pulse: the part of its Status that is about friends, routes and
// traffic. That costs it much less than being asked for its status.
type Watcher interface {
	// Watch calls report with each pulse, until that or ctx fails.
	Watch(ctx context.Context, report func(Status) error) error
}

// Watch implements Watcher. It also fails if the router misses a pulse.
func (c Client) Watch(ctx context.Context, report func(Status) error) error {
	starting, cancel := context.WithTimeout(ctx, requestWait)
	conn, r, err := c.open(starting, request{Op: opWatch})
	cancel()
	if err != nil {
		return err
	}
	defer conn.Abort()
	defer context.AfterFunc(ctx, conn.Abort)()
	for err == nil {
		if err = report(r.Status); err == nil {
			_ = conn.SetReadDeadline(time.Now().Add(2 * PulseEvery)) // fails only if the read does
			r, err = readReply(conn)
		}
	}
	return err
}

// watch sends a reply for each pulse, until the client hangs up.
func (s *server) watch(ctx context.Context, socket net.Conn) error {
	watcher, ok := s.router.(Watcher)
	if !ok {
		return errors.ErrUnsupported
	}
	socket = relay.Quiet(socket)
	return watcher.Watch(ctx, func(pulse Status) error { return writeLine(socket, reply{Status: pulse}) })
}
