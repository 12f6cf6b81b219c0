package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/lab/gauge"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/place"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

// routersPerShard keeps a shaper thread under about a third of a core at Lanternwick's load.
const routersPerShard = 40

// machine is this machine's share of a run.
type machine struct {
	date int64 // the Unix time of the warm start's beacons. Machines that start on two sides of midnight sign different ones
	Options
	w            *workload.Workload
	history      *workload.History
	busy         map[int][]workload.Fetch // see workload.Workload.BusyBlocks
	ends         [][]workload.End
	keys         *keys
	owed         *owedRoutes
	loneFailures []workload.Event
	placed       []int
	linkMbit     []float64
	tolls        []int    // by router; nil unless Tolled
	notes        []string // about the whole run, from before the journal was opened
	routers      map[int]*router
	port         uint16           // of every router's tunnels and proxy, each on its own address
	listener     *net.TCPListener // for other machines, if any are listed
	peers        *peers
	shaper       *shape.Shaper
	gauge        *gauge.Gauge
	journal      *record.Writer
	inquiry      *inquiry                  // nil unless routers are on trial
	zero         atomic.Pointer[time.Time] // nil during the warm-up
	tasks        sync.WaitGroup            // all that write to the journal
	crashes      atomic.Int64
	received     atomic.Int64 // correct bytes since the last sample
	done         atomic.Int64 // fetches
	failed       atomic.Int64
}

// Play plays this machine's share of the workload, and leaves its journal in Out. No process outlives it.
func Play(ctx context.Context, options Options) error { return newMachine(options).run(ctx) }

func newMachine(options Options) *machine {
	return &machine{Options: options, w: options.Workload, busy: options.Workload.BusyBlocks(), routers: map[int]*router{}}
}

func (m *machine) run(ctx context.Context) (err error) {
	if m.Index < 0 || m.Index >= max(len(m.Hosts), 1) {
		return fmt.Errorf("index %d is not a place in the list of %d hosts, which counts from 0", m.Index, len(m.Hosts))
	}
	if m.Spares < 0 || m.Spares >= max(len(m.Hosts), 1) {
		return fmt.Errorf("%d spares do not suit a list of %d hosts: list the spares too, and at least one more", m.Spares, len(m.Hosts))
	}
	if m.Tick != 0 && (m.Tick < 50*time.Microsecond || m.Tick > 10*time.Millisecond) {
		return fmt.Errorf("a tick of %v is not between 50µs and 10ms", m.Tick)
	}
	if len(m.Hosts) > 1 {
		if m.listener, err = m.listen(); err != nil {
			return err
		}
		defer m.listener.Close()
	}
	if m.Spares > 0 {
		note, err := m.leaveOutSpares(ctx)
		if err != nil {
			return err
		}
		m.notes = append(m.notes, note)
	}
	if m.Disks == "" {
		if m.Disks, err = os.MkdirTemp("", "wick-lab"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(m.Disks)) }()
	}
	if err := observe.Clear(m.Out); err != nil {
		return err
	}
	m.plan()
	if err := m.settleTolls(); err != nil {
		return err
	}
	header := record.Header{
		Source: record.SourceRun, Machine: m.Index, Machines: len(m.Hosts), Seed: m.Seed, Legs: m.Legs,
		Routers: len(m.routers), Host: describeHost(), Settings: m.Settings,
	}
	if m.Index == 0 {
		header.Tolls = m.tolls
	}
	if m.inquiry != nil {
		header.Sizes = []int{m.inquiry.Size}
	}
	if m.journal, err = record.Create(m.Out, m.w, header); err != nil {
		return err
	}
	if m.Index == 0 {
		for _, text := range m.notes {
			m.journal.Add(record.Note{At: record.Never, Text: text})
		}
	}
	if err = m.play(ctx); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		m.trouble("%v", err)
	} else {
		m.journal.Add(record.End{At: m.now()})
	}
	return errors.Join(err, m.journal.Close())
}

func (m *machine) plan() {
	placement := place.Routers(m.w, len(m.Hosts))
	m.placed, m.history, m.ends, m.keys = placement.Machine, workload.NewHistory(m.w), m.w.Ends(), newKeys(m.Seed, len(m.w.Blocks), m.Public)
	m.linkMbit = placement.LinkMbit
	m.owed, m.loneFailures = &owedRoutes{w: m.w, history: m.history}, m.w.LoneFailures()
	for id, machine := range m.placed {
		if machine == m.Index {
			m.routers[id] = newRouter(m, id)
		}
	}
	if m.Census > 0 {
		m.notes = append(m.notes, fmt.Sprintf("routers were asked about at most %d of the blocks that never changed hands", m.Census))
	}
	m.say("%s: %d of %d routers are on this machine", m.w.Name, len(m.routers), len(m.w.Routers))
	if len(m.Hosts) > 1 {
		note := placement.String()
		if err := placement.Fits(m.MachineMbit); err != nil {
			note += "; " + err.Error()
		}
		m.say("%s", note)
		m.notes = append(m.notes, note)
	}
}

func (m *machine) play(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var release func()
	if m.port, release, err = shape.ReservePort(); err != nil {
		return err
	}
	defer release()
	m.peers = newPeers(m)
	m.shaper, err = shape.Start(shape.Config{
		Workload: m.w, Seed: m.Seed, Machine: m.Index, Placement: m.placed, RouterPort: m.port, Dial: m.peers.dialTrunk,
		Shards: m.shards(), Tick: m.Tick, LinkMbit: m.linkMbit,
	})
	if err != nil {
		return err
	}
	defer m.shaper.Close()
	m.gauge = m.newGauge()
	go m.peers.serve(ctx)
	defer func() {
		cancel() // ends every process
		m.tasks.Wait()
	}()
	if err := m.eachRouter(func(r *router) error { return r.provision(ctx, true) }); err != nil {
		return err
	}
	if err := m.fillDirectories(); err != nil {
		return err
	}
	if err := m.storeTolls(); err != nil {
		return err
	}
	if err := m.recallHours(ctx); err != nil {
		return err
	}
	if err := m.warmUp(ctx); err != nil {
		return err
	}
	if err := m.writeManifest(); err != nil {
		return err
	}
	if err := m.eachRouter(func(r *router) error { return r.turnHostile(ctx) }); err != nil {
		return err
	}
	if err := m.playTimeline(ctx); err != nil {
		return err
	}
	if err := m.eachRouter((*router).closeLog); err != nil || !m.Restart {
		return err
	}
	return m.restartAll(ctx)
}

// shards goes by the mean machine, since one with fewer routers has busier ones.
func (m *machine) shards() int {
	routers := len(m.w.Routers) / max(len(m.Hosts), 1)
	return min((routers+routersPerShard/2)/routersPerShard, runtime.NumCPU()/2)
}

func (m *machine) eachRouter(do func(*router) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	for _, r := range m.routers {
		group.Go(func() error {
			if err := do(r); err != nil {
				return fmt.Errorf("router %d: %w", r.id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// now is the workload's time, or Never during the warm-up.
func (m *machine) now() workload.Millis {
	if zero := m.zero.Load(); zero != nil {
		return max(workload.ToMillis(time.Since(*zero)), record.Never)
	}
	return record.Never
}

func (m *machine) timeOf(at workload.Millis) time.Time { return m.zero.Load().Add(at.Duration()) }

func sleepUntil(ctx context.Context, until time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(until)):
	}
	return ctx.Err()
}

func (m *machine) say(format string, args ...any) {
	if m.Progress != nil {
		_, _ = io.WriteString(m.Progress, fmt.Sprintf(format, args...)+"\n")
	}
}

// trouble records that something did not go as the workload says. The run goes on.
func (m *machine) trouble(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	m.say("trouble: %s", text)
	m.journal.Add(record.Note{At: m.now(), Text: text, Trouble: true})
}

func describeHost() string {
	model := runtime.GOARCH
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := fs.CPUInfo(); err == nil && len(cpus) > 0 && cpus[0].ModelName != "" {
			model = cpus[0].ModelName
		}
	}
	return fmt.Sprintf("%d cores of %s", runtime.NumCPU(), model)
}
