// Package memhost runs routers and their commands inside a test, on a network in memory and in virtual time.
// Their directories are real, so the times of files are too.
package memhost

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/cli"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/memnet"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/daemon"
	"lanternwick.org/wick/internal/router/suspend"
)

// Commands ask for signals. The first to do so starts a goroutine that waits in the kernel, which would stop a bubble's clock.
func init() {
	unused := make(chan os.Signal, 1)
	signal.Notify(unused, os.Interrupt)
	signal.Stop(unused)
}

// Host is a localmesh.Host. It must be made and used in one bubble of testing/synctest.
type Host struct {
	// Configure may change the configuration of the node in a directory, each time that it starts.
	Configure func(dir string, config *node.Config)
	// Disk may give the router in a directory one for its inboxes and outbox, each time that it starts.
	Disk func(dir string) inbox.Disk

	machine  *memnet.Machine
	programs *memnet.Process
	routers  atomic.Uint32
}

// New returns a machine on which each datagram takes delay.
func New(delay time.Duration) *Host {
	machine := memnet.New(delay)
	return &Host{machine: machine, programs: machine.Process()}
}

// Network implements localmesh.Host.
func (h *Host) Network() network.Network { return h.programs }

// Close resets the connections of the machine's other programs, so that their goroutines end.
func (h *Host) Close() { h.programs.Kill() }

// Address implements localmesh.Host.
func (h *Host) Address() string {
	n := h.routers.Add(1)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(n >> 8), byte(n)}), 7465).String()
}

// Command implements localmesh.Host.
func (h *Host) Command(ctx context.Context, args ...string) (string, error) {
	process := h.machine.Process()
	defer process.Kill()
	var out, complaint strings.Builder
	if code := cli.Run(ctx, process, &out, &complaint, args); code != 0 {
		return out.String(), fmt.Errorf("wick %.200s: exit status %d: %s", strings.Join(args, " "), code, strings.TrimSpace(complaint.String()))
	}
	return out.String(), nil
}

// A Process is a running router.
type Process struct {
	*memnet.Process
	// Daemon is nil if the router could not start.
	Daemon *daemon.Daemon
	stop   func(cause error)
	exited chan struct{}
}

// Start implements localmesh.Host. Its result is a *Process.
func (h *Host) Start(dir, logPath string) (localmesh.Process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(context.Background())
	p, ready := &Process{Process: h.machine.Process(), stop: stop, exited: make(chan struct{})}, make(chan *daemon.Daemon, 1)
	options := daemon.Options{Log: slog.New(slog.NewTextHandler(log, nil)), Network: p.Process, Ready: func(d *daemon.Daemon) { ready <- d }}
	configure := h.Configure
	options.Sleep, options.Configure = suspend.Never, func(config *node.Config) {
		if config.Scheme = (standin.Scheme{}); configure != nil {
			configure(dir, config)
		}
	}
	if h.Disk != nil {
		options.Disk = h.Disk(dir)
	}
	go func() {
		defer close(p.exited)
		defer log.Close()
		defer p.Process.Kill()
		if err := daemon.Run(ctx, dir, options); err != nil {
			fmt.Fprintln(log, "wick:", err)
		}
	}()
	select {
	case p.Daemon = <-ready:
	case <-p.exited:
	}
	return p, nil
}

// Signal takes os.Kill, and the two signals that stop a router in good order.
func (p *Process) Signal(s os.Signal) error {
	switch s {
	case os.Kill:
		p.Process.Kill()
		p.stop(daemon.ErrAtOnce)
	case os.Interrupt, syscall.SIGTERM:
	default:
		return fmt.Errorf("a router in memory cannot be sent %v", s)
	}
	p.stop(nil)
	return nil
}

// Exited implements localmesh.Process.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Kill is a crash to everybody else. But the router still closes its files, so a test of what survives a crash needs real processes.
func (p *Process) Kill() {
	_ = p.Signal(os.Kill) // which it takes
	<-p.exited
}
