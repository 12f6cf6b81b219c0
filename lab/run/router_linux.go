package run

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

// A crashed router's log is kept with the records, within limits that keep those small.
const (
	keptLogs     = 3
	keptLogBytes = 32 << 10
)

// router is one router of this machine, through all its restarts.
type router struct {
	m           *machine
	id          int
	dir         string
	control     control.Client
	firstBlocks []int
	process     atomic.Pointer[process] // the latest, which may have ended
	role        role

	mu       sync.Mutex
	services map[int][]home.Service // by block
	claimed  map[int]bool           // the blocks of claim and rival events so far: true once saved
}

// process is a router from one start to its end.
type process struct {
	*launch.Process
	ctx       context.Context // ends with it
	kill      context.CancelFunc
	steady    func() // ends a stutter
	paused    atomic.Bool
	dismissed atomic.Bool            // asked to end
	health    atomic.Pointer[health] // nil until it first answers
	billed    usage                  // already in a sample
}

// end kills the process, and waits until it has gone.
func (p *process) end() {
	p.kill()
	<-p.Exited()
}

func newRouter(m *machine, id int) *router {
	r := &router{m: m, id: id, dir: filepath.Join(m.Disks, fmt.Sprint("r", id)), services: map[int][]home.Service{}, claimed: map[int]bool{}}
	r.control = control.NewClient(r.dir)
	for block, b := range m.w.Blocks {
		if slices.Contains(b.Holders, id) {
			r.firstBlocks = append(r.firstBlocks, block)
		}
	}
	return r
}

func (r *router) address() netip.AddrPort { return netip.AddrPortFrom(shape.RouterIP(r.id), r.m.port) }

// running returns the process unless it is dead or paused.
func (r *router) running() *process {
	if p := r.process.Load(); p != nil && p.ctx.Err() == nil && !p.paused.Load() {
		return p
	}
	return nil
}

// wick runs a command as the router's member would.
func (r *router) wick(ctx context.Context, args ...string) error {
	_, err := launch.Output(launch.Command(ctx, r.m.Wick, slices.Concat(args, []string{"--dir", r.dir})...))
	return err
}

func (r *router) start(ctx context.Context) error {
	words, err := r.commandLine()
	if err != nil {
		return err
	}
	p := &process{steady: func() {}}
	p.ctx, p.kill = context.WithCancel(ctx)
	if p.Process, err = launch.Start(launch.Command(p.ctx, words[0], words[1:]...), r.dir+".log"); err != nil {
		p.kill()
		return err
	}
	r.process.Store(p)
	r.m.tasks.Go(func() { r.watch(p) })
	r.m.tasks.Go(func() {
		defer p.kill()
		if err := p.Wait(); p.ctx.Err() == nil && !p.dismissed.Load() {
			r.reportCrash(err, p.Log())
		}
	})
	return nil
}

func (r *router) reportCrash(cause error, log string) {
	line := launch.LastLine(log)
	for _, start := range []string{"\npanic: ", "\nfatal error: "} {
		if i := strings.LastIndex(log, start); i >= 0 {
			log = log[max(0, i-keptLogBytes/4):]
			line, _, _ = strings.Cut(log[strings.LastIndex(log, start)+1:], "\n")
			log = log[:min(len(log), keptLogBytes)]
		}
	}
	if r.m.crashes.Add(1) <= keptLogs {
		_ = os.WriteFile(filepath.Join(r.m.Out, fmt.Sprintf("crash-%d.log", r.id)), []byte(log[max(0, len(log)-keptLogBytes):]), 0o644)
	}
	r.m.trouble("router %d ended by itself (%v): %.200s", r.id, cause, line)
}

// apply plays one event that concerns the router's process. Calls come one at a time.
func (r *router) apply(ctx context.Context, e workload.Event) error {
	p := r.process.Load()
	switch e.Do {
	case workload.Kill:
		p.end()
		return r.ageDisk(e.At)
	case workload.Pause, workload.Resume:
		p.paused.Store(e.Do == workload.Pause)
		signal := map[workload.Action]syscall.Signal{workload.Pause: syscall.SIGSTOP, workload.Resume: syscall.SIGCONT}[e.Do]
		_ = p.Signal(signal) // fails only if it has ended, which is reported elsewhere
	case workload.Stutter:
		p.steady = r.m.stutter(p, e)
	case workload.Recover:
		p.steady()
	case workload.Restart:
		if err := r.changeDisk(ctx, e); err != nil {
			return err
		}
		if err := r.start(ctx); err != nil {
			return err
		}
		r.claimAgain(ctx)
	case workload.Claim, workload.Rival:
		r.claim(ctx, e)
	case workload.Forge:
		return r.forge(ctx, e.Block)
	}
	return nil
}
