package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

// probedBlock is the first of each router's blocks.
const probedBlock = "b0"

type wick struct {
	*testbed
	o     options
	hosts []string // of each router's probedBlock
}

func newWick(t *testbed, o options) (contender, error) {
	c := &wick{t, o, make([]string, t.routers)}
	cards := make([]string, t.routers)
	err := t.each(func(r int) (err error) {
		if cards[r], err = c.command(r, "init", "--network", "bench", "--address", "192.0.2.1:1"); err == nil && shareOf(r, o) > 0 {
			err = c.claimOffline(r)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return c, t.each(func(r int) error {
		for _, friend := range t.friends(r) {
			at := netip.AddrPortFrom(linkAddress(friend, r), tunnelPort).String()
			if _, err := c.command(r, "friend", "add", fmt.Sprint("r", friend), cards[friend], "--at", at); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *wick) command(r int, args ...string) (string, error) {
	return output("", append([]string{c.o.wick, "--dir", c.path(r, "")}, args...)...)
}

func (c *wick) client(r int) control.Client { return control.NewClient(c.path(r, "")) }

func (c *wick) claimOffline(r int) error {
	args := []string{"claim", "--wait", "1ms", "--legs", strconv.Itoa(c.o.legs)}
	for i := range shareOf(r, c.o) {
		args = append(args, fmt.Sprint("b", i))
	}
	// With no router running, claim prints the hosts and fails, since none is saved yet.
	out, err := c.command(r, args...)
	hosts := strings.Fields(out)
	if _, exited := errors.AsType[*exec.ExitError](err); !exited || len(hosts) != shareOf(r, c.o) {
		return errors.Join(fmt.Errorf("claim printed %d hosts", len(hosts)), err)
	}
	c.hosts[r] = hosts[0]
	return nil
}

func (c *wick) start(r int) (*process, error) {
	return c.testbed.start(r, c.cpus(r), c.o.wick, "--dir", c.path(r, ""), "run")
}

func (c *wick) hasAllRoutes(ctx context.Context, r int, _ *process) bool {
	status, err := c.client(r).Status(ctx)
	return err == nil && status.Routes >= c.o.blocks
}

// serve calls handle for each visitor of a port of the router's probedBlock, until ctx ends.
func (c *wick) serve(ctx context.Context, r int, network string, port uint16, handle func(control.Stream)) error {
	var listener control.Listener
	var err error
	if gaveUp := poll(ctx, "the router", c.o.limit, func() bool {
		listener, err = c.client(r).Listen(ctx, network, probedBlock, port)
		return err == nil
	}); gaveUp != nil {
		return errors.Join(gaveUp, err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			stream, err := listener.Accept()
			if err != nil {
				return
			}
			go handle(stream)
		}
	}()
	return nil
}

func (c *wick) receive(ctx context.Context, r int, deliver func([]byte)) error {
	return c.serve(ctx, r, "udp", probePort, func(s control.Stream) { readDatagrams(control.Datagrams(s), deliver) })
}

func (c *wick) dial(ctx context.Context, from, to int) (io.WriteCloser, error) {
	stream, err := c.client(from).Dial(ctx, "udp", c.hosts[to], probePort)
	if err != nil {
		return nil, err
	}
	return control.Datagrams(stream), nil
}

func (c *wick) iperfHost(from, to int) (string, error) {
	port := strconv.Itoa(iperfPort)
	_, served := c.command(to, "serve", probedBlock, port, port, "--insist=local")
	_, forwarded := c.command(from, "forward", "add", port, c.hosts[to]+":"+port)
	return "127.0.0.1", errors.Join(served, forwarded)
}

// measureMember times what a member waits for, at a router that joins the
// running mesh over a slow line.
func (c *wick) measureMember(ctx context.Context, newcomer, host int) error {
	const pagePort, pageSize = 80, 50 << 10
	err := errors.Join(
		c.bothEnds(link{newcomer, c.friends(newcomer)[0]}, "tc qdisc add dev LINK root tbf rate 10mbit burst 3100 latency 100ms"),
		c.serve(ctx, host, "tcp", pagePort, func(s control.Stream) {
			defer s.Close()
			_, _ = s.Write(make([]byte, pageSize)) // the reader counts
		}))
	if err != nil {
		return err
	}
	fetched := func() bool {
		stream, err := c.client(newcomer).Dial(ctx, "tcp", c.hosts[host], pagePort)
		if err != nil {
			return false
		}
		defer stream.Close()
		n, _ := io.Copy(io.Discard, stream)
		return n == pageSize
	}
	var p *process
	for _, event := range []string{"new router", "restart"} {
		if p != nil {
			p.Kill()
		}
		began := time.Now()
		if p, err = c.start(newcomer); err != nil {
			return err
		}
		if err := poll(ctx, "a fetch", c.o.limit, fetched); err != nil {
			return err
		}
		report(event+", 10 Mbit/s: first fetch", time.Since(began).Seconds(), "s")
		if err := poll(ctx, "all routes", c.o.limit, func() bool { return c.hasAllRoutes(ctx, newcomer, p) }); err != nil {
			return err
		}
		report(event+", 10 Mbit/s: all routes", time.Since(began).Seconds(), "s")
		if err := sleep(ctx, 3*time.Second); err != nil {
			return err
		}
	}
	report("private memory, one friend and no blocks", p.privateMiB(), "MiB")
	for _, args := range [][]string{{"claim", "new"}, {"status"}} {
		began := time.Now()
		if _, err := c.command(newcomer, args...); err != nil {
			return err
		}
		report("wick "+args[0], time.Since(began).Seconds(), "s")
	}
	return nil
}
