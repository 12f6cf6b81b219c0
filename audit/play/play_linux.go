// Package play runs one machine's share of an audit: real wick processes, the
// links between them, their services and their clients. It knows wick only by
// its commands, its proxy, its control socket and its documented files.
package play

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/audit/plan"
	"lanternwick.org/wick/audit/record"
)

const (
	// setUpLimit bounds the wait for other machines, and for the mesh to form.
	setUpLimit = 3 * time.Minute
	// calm is the time that the mesh is promised for agreeing.
	calm    = 30 * time.Second
	pollGap = 20 * time.Millisecond
	// The load can fill a link that carries no more than thinRate bytes a second.
	thinRate = 1e6
)

// Options say where and with what a plan is played.
type Options struct {
	Wick string
	// OldWick, if set, is what each router runs until the plan first restarts it.
	// It must be able to talk to Wick, unless the plan restarts all at once.
	OldWick string
	// LaterWick, if set, is what the routers with odd numbers run in place of Wick.
	LaterWick string
	// SkewedWick is a build whose wall clock is off by $CLOCK_OFFSET seconds.
	// Without it, or without Strace for slow disks, those faults are left out.
	SkewedWick, Strace string
	// Hosts has each machine's address and the first of its ports.
	Hosts []netip.AddrPort
	Index int
	// Out takes the record and the logs, and Disks the routers' directories.
	Out, Disks string
	Progress   io.Writer
}

// RecordPath is where Run leaves the record.
func (o Options) RecordPath() string {
	return filepath.Join(o.Out, fmt.Sprintf("record-%d.jsonl", o.Index))
}

type machine struct {
	Options
	plan     *plan.Plan
	clock    clock
	record   *record.Writer
	notices  notices
	routers  []*router
	wires    map[[2]int]*wire // by router and friend
	hosts    []string         // by block, without any secret
	links    []links          // by block
	modern   map[string]bool  // by program: it knows secret links
	zero     record.Time
	clients  sync.WaitGroup
	watching sync.WaitGroup
	guests   atomic.Int32 // started so far

	stepsTaken chan struct{} // is closed once lastStep is set
	lastStep   record.Time
	pacedBy    sync.Map // by a paced order's ID, the first holder that it reached
}

// Run plays a plan. If Out holds a run that a loss of power cut short, it
// carries on with that one.
func Run(ctx context.Context, p *plan.Plan, options Options) (err error) {
	m := &machine{Options: options, plan: p, wires: map[[2]int]*wire{}, modern: knowLinks(options.Wick, options.OldWick, options.LaterWick), stepsTaken: make(chan struct{})}
	if err := errors.Join(os.MkdirAll(m.Out, 0o700), os.MkdirAll(m.Disks, 0o700)); err != nil {
		return err
	}
	earlier, err := m.earlierRun()
	if err != nil {
		return err
	}
	if m.clock, err = openClock(filepath.Join(m.Out, "clock.json")); err != nil {
		return err
	}
	if m.record, err = record.Append(m.RecordPath()); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer func() {
		for _, r := range m.routers {
			r.end(os.Kill)
		}
		stop(nil)
		m.clients.Wait()
		m.watching.Wait()
		for _, r := range m.routers {
			r.removeDisk()
		}
		err = errors.Join(err, m.record.Close())
	}()
	if err := m.open(ctx); err != nil {
		return err
	}
	if earlier != nil {
		err = m.resume(ctx, earlier)
	} else {
		err = m.setUp(ctx)
	}
	if err != nil {
		return err
	}
	if err := m.play(ctx, stop); err != nil {
		return err
	}
	return m.finish(ctx)
}

func (m *machine) earlierRun() (*record.Record, error) {
	earlier, err := record.Read(m.RecordPath())
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(m.plan.Steps) > 0 || len(earlier.Settings) == 0 || earlier.Settings[0].Seed != m.plan.Seed:
		return nil, fmt.Errorf("%s holds another run: choose an empty folder", m.Out)
	}
	return earlier, nil
}

func (m *machine) machineOf(router int) int { return router % len(m.Hosts) }

// A machine's ports follow its first, which is for notices and beats.
const (
	tunnelPorts  = 1
	proxyPorts   = tunnelPorts + plan.MaxRouters
	servicePorts = proxyPorts + plan.MaxRouters // four for each router
	wirePorts    = servicePorts + 4*plan.MaxRouters
)

func (m *machine) public(machine, offset int) netip.AddrPort {
	first := m.Hosts[machine]
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(offset))
}

// private is an address that other machines cannot reach.
func (m *machine) private(offset int) netip.AddrPort {
	address := m.public(m.Index, offset)
	if address.Addr().IsLoopback() {
		return address
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
}

// open opens this machine's sockets, until ctx ends.
func (m *machine) open(ctx context.Context) error {
	m.notices = notices{filepath.Join(m.Out, "notices"), m.Hosts}
	for id := range m.plan.Routers {
		if m.machineOf(id) == m.Index {
			m.routers = append(m.routers, m.newRouter(id))
		}
	}
	return errors.Join(m.notices.serve(ctx, m.Index, m.clock), m.openWires(ctx))
}

func (m *machine) each(f func(*router) error) error {
	var all errgroup.Group
	for _, r := range m.routers {
		all.Go(func() error { return f(r) })
	}
	return all.Wait()
}

func (m *machine) setUp(lasting context.Context) error {
	ctx, cancel := context.WithTimeout(lasting, setUpLimit)
	defer cancel()
	for other := range m.Hosts {
		if err := m.notices.compareClocks(ctx, other, m.clock); err != nil {
			return err
		}
	}
	err := m.each(func(r *router) error {
		if err := r.create(ctx, "card"); err != nil {
			return err
		}
		if err := r.start(lasting); err != nil {
			return err
		}
		return r.claimOwn(ctx)
	})
	if err != nil {
		return err
	}
	if err := m.openServices(lasting); err != nil {
		return err
	}
	if err := m.each(func(r *router) error { return r.becomeReady(ctx) }); err != nil {
		return err
	}
	if err := m.each(func(r *router) error { return r.watchCopies(lasting) }); err != nil {
		return err
	}
	if m.zero, err = m.meet(ctx, "ready"); err != nil {
		return err
	}
	m.zero += time.Second
	setting := &record.Setting{
		Version: record.Version, Plan: m.plan.Name, Seed: m.plan.Seed, Routers: m.plan.Routers,
		Machine: m.Index, Machines: len(m.Hosts), Zero: m.zero, Aims: m.plan.Aims, StaysDark: m.plan.StaysDark,
	}
	if !m.modern[m.routers[0].program()] {
		setting.Aims = slices.DeleteFunc(slices.Clone(setting.Aims), func(aim string) bool { return aim == "invited" || aim == "revoked" })
	}
	for _, l := range m.plan.Links {
		setting.Links, setting.Thin = append(setting.Links, l.Ends), setting.Thin || 0 < l.Rate && l.Rate <= thinRate
	}
	m.record.Add(record.Entry{Setting: setting})
	return nil
}

func (m *machine) resume(ctx context.Context, earlier *record.Record) error {
	m.zero = earlier.Settings[0].Zero
	m.notePowerLoss(earlier)
	if err := m.openServices(ctx); err != nil {
		return err
	}
	return m.each(func(r *router) error { return r.start(ctx) })
}

// meet waits for all machines to get this far, and returns when the last did.
func (m *machine) meet(ctx context.Context, name string) (last record.Time, err error) {
	if err := m.notices.post(name, strconv.AppendInt(nil, int64(m.clock.now()), 10)); err != nil {
		return 0, err
	}
	for other := range m.Hosts {
		text, err := m.notices.await(ctx, other, name)
		if err != nil {
			return 0, err
		}
		at, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil {
			return 0, err
		}
		last = max(last, record.Time(at))
	}
	return last, nil
}

// play returns once the plan has ended and every client has finished.
func (m *machine) play(ctx context.Context, abort context.CancelCauseFunc) error {
	fmt.Fprintf(m.Progress, "%d routers here; load and faults end in %.0f s\n", len(m.routers), (m.zero + m.plan.Length - m.clock.now()).Seconds())
	m.clock.sleepUntil(ctx, m.zero)
	if err := m.watch(ctx); err != nil {
		return err
	}
	err := m.each(func(r *router) error {
		r.startLoad(ctx)
		for _, step := range m.plan.Steps {
			if step.Router == r.id && m.clock.sleepUntil(ctx, m.zero+step.At) {
				if err := r.take(ctx, step); err != nil {
					abort(err) // others may be waiting for this step
					return context.Cause(ctx)
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	m.lastStep = m.clock.now()
	close(m.stepsTaken)
	m.clients.Wait()
	return ctx.Err()
}

func (m *machine) finish(ctx context.Context) error {
	if err := m.drainInboxes(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setUpLimit)
	defer cancel()
	drained, err := m.meet(ctx, "drained")
	if err != nil {
		return err
	}
	// One machine sees every router, and so need not wait out the time.
	var rest []*record.Census
	for rest == nil && m.clock.now() < drained+calm && ctx.Err() == nil {
		time.Sleep(time.Second)
		if len(m.Hosts) == 1 {
			rest = m.censusesAtRest()
		}
	}
	for i, r := range m.routers {
		if rest != nil { // a later one might meet a lapse, and be judged before its time
			m.record.Add(record.Entry{Census: rest[i]})
		} else {
			r.noteCensus(record.Final, nil)
		}
		r.noteInboxes()
		if err := r.noteTraces(); err != nil {
			return err
		}
	}
	_, err = m.meet(ctx, "done")
	if len(m.Hosts) > 1 {
		time.Sleep(2 * time.Second) // for the others to read our notice
	}
	return err
}

// running reports whether load is still to be made.
func (m *machine) running(ctx context.Context, after time.Duration) bool {
	next := m.clock.now() + after
	return next < m.zero+m.plan.Length && m.clock.sleepUntil(ctx, next)
}
