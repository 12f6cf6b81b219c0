package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"lanternwick.org/wick/internal/access/metrics"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// A task is a local port that the settings ask for.
type task struct {
	kind    string // as the member knows it
	listen  string
	forward home.Forward
	// A new password is a new task, which ends the connections of those who knew the old one.
	password string
}

// changes has the command that gives each kind of task another port.
var changes = map[string]string{"proxy": "wick set proxy %s", "metrics port": "wick set metrics %s", "forward": "wick forward add %s - PORT"}

// An opener binds a task's address.
type opener func(address string) (*localPort, error)

type localPort struct {
	io.Closer
	address net.Addr
	serve   func(context.Context)
}

func (d *Daemon) overTCP(serve func(context.Context, net.Listener)) opener {
	return func(address string) (*localPort, error) {
		listener, err := d.sockets.Listen(d.running, net.ListenConfig{}, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &localPort{listener, listener.Addr(), func(ctx context.Context) { serve(ctx, rationedListener{listener, &d.descriptors}) }}, nil
	}
}

// proxyTask keeps a proxy that lacks its password to this machine.
func proxyTask(settings config.Config) task {
	if settings.CheckProxy() != nil {
		_, port, _ := net.SplitHostPort(settings.Proxy)
		settings.Proxy = net.JoinHostPort("127.0.0.1", port)
	}
	return task{kind: "proxy", listen: settings.Proxy, password: settings.ProxyPassword}
}

// Expand is a discreet.Expand for the member's nicknames.
func (d *Daemon) Expand(host string) string {
	d.engine.Lock()
	state := d.state
	d.engine.Unlock()
	return state.Expand(host)
}

// applyTasks closes the ports that are no longer wanted, with their
// connections, and opens the new ones.
func (d *Daemon) applyTasks(settings config.Config, state *home.State) (err error) {
	err = d.problems.note("proxy password", settings.CheckProxy())
	wanted := map[task]opener{
		proxyTask(settings): d.overTCP(proxy.Proxy{Open: d.Open, Expand: d.Expand, Password: settings.ProxyPassword}.Serve),
		{kind: "metrics port", listen: settings.Metrics}: d.overTCP(func(ctx context.Context, l net.Listener) { metrics.Serve(ctx, l, d) }),
	}
	for _, f := range state.Forwards {
		wanted[task{kind: "forward", listen: f.Listen, forward: f}] = d.openForward(f)
	}
	for t, running := range d.tasks {
		if wanted[t] == nil || running.err != nil {
			running.stop()
			delete(d.tasks, t)
		}
	}
	for t, open := range wanted {
		if t.listen != "" && d.tasks[t] == nil {
			d.tasks[t] = d.startTask(t, open)
			err = errors.Join(err, d.tasks[t].err)
		}
	}
	d.noteProxy(settings)
	return err
}

// retryTasks opens the ports that could not be opened before.
func (d *Daemon) retryTasks() {
	for t, failed := range d.tasks {
		if failed.err == nil {
			continue
		}
		d.tasks[t] = d.startTask(t, failed.open)
		if d.tasks[t].err == nil {
			failed.stop() // which ends its problem
			d.noteProxy(d.config)
		}
	}
}

func (d *Daemon) noteProxy(settings config.Config) {
	d.engine.Lock()
	defer d.engine.Unlock()
	d.proxy = ""
	if running := d.tasks[proxyTask(settings)]; running != nil {
		d.proxy = running.address
	}
}

type runningTask struct {
	address string // as bound
	err     error
	open    opener // of one that failed
	stop    func()
}

func (d *Daemon) startTask(t task, open opener) *runningTask {
	bound, err := open(t.listen)
	if err != nil {
		what := fmt.Sprint(t)
		err = d.problems.note(what, fmt.Errorf("cannot open the %s: %w: %s", t.kind, err, config.WhyCannotListen(t.listen, err, changes[t.kind])))
		return &runningTask{err: err, open: open, stop: func() { _ = d.problems.note(what, nil) }}
	}
	ctx, cancel := context.WithCancel(d.running)
	d.workers.Go(func() { bound.serve(ctx) })
	return &runningTask{address: bound.address.String(), stop: func() {
		cancel()
		_ = bound.Close() // now, so that another task can have the port
	}}
}
