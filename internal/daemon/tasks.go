package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"

	"lanternwick.org/wick/internal/home"
	"lanternwick.org/wick/internal/metrics"
	"lanternwick.org/wick/internal/proxy"
	"lanternwick.org/wick/internal/relay"
)

// A task is a local TCP port that the settings ask for.
type task struct {
	kind   string // as the member knows it
	listen string
	host   string // where a forward leads
	port   uint16
}

type serve func(context.Context, net.Listener)

func proxyTask(config home.Config) task { return task{kind: "proxy", listen: config.Proxy} }

// applyTasks closes the ports that are no longer wanted, with their
// connections, and opens the new ones.
func (d *Daemon) applyTasks(config home.Config, state *home.State) (err error) {
	wanted := map[task]serve{
		proxyTask(config): func(ctx context.Context, l net.Listener) { proxy.Serve(ctx, l, d.open) },
		{kind: "metrics port", listen: config.Metrics}: func(ctx context.Context, l net.Listener) { metrics.Serve(ctx, l, d) },
	}
	for _, f := range state.Forwards {
		wanted[task{"forward", f.Listen, f.Host, f.Port}] = func(ctx context.Context, l net.Listener) { d.serveForward(ctx, l, f) }
	}
	for t, running := range d.tasks {
		if wanted[t] == nil || running.err != nil {
			running.stop()
			delete(d.tasks, t)
		}
	}
	for t, run := range wanted {
		if t.listen != "" && d.tasks[t] == nil {
			d.tasks[t] = d.startTask(t, run)
			err = errors.Join(err, d.tasks[t].err)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.proxy = ""
	if running := d.tasks[proxyTask(config)]; running != nil {
		d.proxy = running.address
	}
	return err
}

type runningTask struct {
	address string // as bound
	err     error
	stop    func()
}

func (d *Daemon) startTask(t task, run serve) *runningTask {
	listener, err := net.Listen("tcp", t.listen)
	if err != nil {
		what := t.kind + t.listen
		err = d.problems.note(what, fmt.Errorf("cannot open the %s: %w: stop the program that has the port, or choose another", t.kind, err))
		return &runningTask{err: err, stop: func() { _ = d.problems.note(what, nil) }}
	}
	ctx, cancel := context.WithCancel(d.running)
	d.workers.Go(func() { run(ctx, listener) })
	return &runningTask{address: listener.Addr().String(), stop: func() {
		cancel()
		_ = listener.Close() // now, so that another task can have the port
	}}
}

func (d *Daemon) serveForward(ctx context.Context, listener net.Listener, f home.Forward) {
	relay.Accept(ctx, listener, func(ctx context.Context, local net.Conn) {
		remote, err := d.open(ctx, f.Host, f.Port)
		if err != nil {
			relay.Abort(local)
			return
		}
		relay.Join(local, remote)
	})
}
