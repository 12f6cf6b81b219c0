package play

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternwick.org/wick/audit/record"
)

// startLimit is how long a router may take to start or stop.
const startLimit = time.Minute

type router struct {
	*machine
	id        int
	dir       string
	plugged   atomic.Bool
	restarted atomic.Bool
	keysOff   atomic.Bool
	launch    []string // how the next run starts, if not as plain wick

	editing   sync.Mutex
	edits     int  // of its folder, so far
	unmounted bool // its folder's disk is, so that nothing can be edited
	resting   bool // its member makes no random edits

	lastCut record.Time // only its steps use this
	isHeard atomic.Bool

	hosting    sync.Mutex // held while guests try the invitation
	invitation string
	sent       atomic.Int64

	mu  sync.Mutex
	run *run // nil while down
}

// run is one process of a router, and the member's commands that go with it.
type run struct {
	process  *os.Process
	exited   chan struct{}
	life     context.Context
	cancel   context.CancelFunc
	commands sync.WaitGroup
	diskFull atomic.Bool
}

func (m *machine) newRouter(id int) *router {
	return &router{machine: m, id: id, dir: filepath.Join(m.Disks, routerName(id))}
}

func routerName(id int) string { return fmt.Sprintf("r%d", id) }

func (r *router) tunnels() netip.AddrPort { return r.public(r.Index, tunnelPorts+r.id) }
func (r *router) proxy() string           { return r.private(proxyPorts + r.id).String() }
func (r *router) logPath() string         { return filepath.Join(r.Out, routerName(r.id)+".log") }

func (r *router) noteTraces() error {
	log, err := os.ReadFile(r.logPath())
	traces := &record.Traces{Router: r.id, Log: strings.ReplaceAll(string(log), r.dir, "DIR"), Modes: map[string]fs.FileMode{}, Sent: r.sent.Load()}
	entries, listErr := os.ReadDir(r.dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // temporary files come and go
			traces.Modes[entry.Name()] = info.Mode().Perm()
		}
	}
	r.record.Add(record.Entry{Traces: traces})
	return errors.Join(err, listErr)
}

func (r *router) current() *run {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.run
}

func (r *router) note(kind record.FaultKind, friend int, detail string) {
	r.record.Add(record.Entry{Fault: &record.Fault{At: r.clock.now(), Kind: kind, Router: r.id, Friend: friend, Detail: detail, OldRelease: r.isOld()}})
}

func (r *router) isOld() bool { return r.OldWick != "" && !r.restarted.Load() }

func (r *router) program() string {
	if r.isOld() {
		return r.OldWick
	}
	if r.LaterWick != "" && r.id%2 == 1 {
		return r.LaterWick
	}
	return r.Wick
}

func (r *router) command(ctx context.Context, launch []string, args ...string) *exec.Cmd {
	if launch == nil {
		launch = []string{r.program()}
	}
	command := exec.CommandContext(ctx, launch[0], append(launch[1:], args...)...)
	command.Env = append(os.Environ(), "WICK_DIR="+r.dir)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// wick runs a command, and returns its last line of output even if it fails.
func (r *router) wick(ctx context.Context, args ...string) (string, error) {
	text, err := r.output(ctx, "", args...)
	return text[strings.LastIndexByte(text, '\n')+1:], err
}

// unsaved reports whether a command has said that its change holds on its router, and that no friend has stored it yet.
func unsaved(err error) bool { return exitedWith(err, 3) }

func exitedWith(err error, status int) bool {
	var exit *exec.ExitError
	return errors.As(err, &exit) && exit.ExitCode() == status
}

// output runs a command on some input, and returns all that it printed.
func (r *router) output(ctx context.Context, input string, args ...string) (string, error) {
	var launch []string
	if run := r.current(); run != nil && run.diskFull.Load() {
		launch = []string{"sh", "-c", `ulimit -f 0; exec "$0" "$@"`, r.program()}
	}
	var complaint bytes.Buffer
	command := r.command(ctx, launch, args...)
	command.Stdin, command.Stderr = strings.NewReader(input), &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("router %d: wick %s: %w: %s", r.id, args[0], err, bytes.TrimSpace(complaint.Bytes()))
	}
	return strings.TrimSpace(string(out)), err
}

// start keeps the router unplugged until a census has shown what its disk held.
func (r *router) start(ctx context.Context) error {
	log, err := os.OpenFile(r.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	r.plugged.Store(false)
	command := r.command(ctx, r.launch, "run")
	command.Stderr = io.MultiWriter(log) // through a pipe, which a full disk spares
	r.launch = nil
	if err := command.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	run := &run{process: command.Process, exited: make(chan struct{})}
	run.life, run.cancel = context.WithCancel(ctx)
	r.mu.Lock()
	r.run = run
	r.mu.Unlock()
	go func() {
		defer close(run.exited)
		defer log.Close()
		if err := command.Wait(); run.life.Err() == nil {
			r.note(record.Crash, 0, fmt.Sprint(err))
			run.cancel()
		}
	}()

	for limit := r.clock.now() + startLimit; !r.noteCensus(record.Booted, nil); {
		if !sleep(run.life, pollGap) || r.clock.now() > limit {
			return fmt.Errorf("router %d does not start: see %s", r.id, log.Name())
		}
	}
	r.plugged.Store(true)
	r.note(record.Up, 0, "")
	run.commands.Go(func() { r.awaitCaughtUp(run.life) })
	if r.zero != 0 {
		r.readShared(ctx)
	}
	return nil
}

// stop asks the router to end, and records for how long it then kept each tunnel.
func (r *router) stop() {
	asked := r.clock.now()
	r.note(record.Stop, 0, "")
	r.end(syscall.SIGTERM)
	for _, friend := range r.plan.Friends(r.id) {
		if last := r.clock.Booted + record.Time(r.wires[[2]int{r.id, friend}].lastSent.Load()); last > asked {
			r.record.Add(record.Entry{Fault: &record.Fault{At: last, Kind: record.LastWord, Router: r.id, Friend: friend}})
		}
	}
}

// end signals the router, kills its member's commands, and waits for all of them.
func (r *router) end(signal os.Signal) {
	r.mu.Lock()
	run := r.run
	r.run = nil
	r.mu.Unlock()
	if run == nil {
		return
	}
	run.cancel()
	_ = run.process.Signal(signal) // it may have crashed, which is on record
	select {
	case <-run.exited:
	case <-time.After(startLimit):
		r.note(record.Crash, 0, "does not stop")
		_ = run.process.Kill()
	}
	run.commands.Wait()
}

// alongside runs f in the background if the router runs, and ends it with the router.
func (r *router) alongside(f func(context.Context)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if run := r.run; run != nil {
		r.clients.Add(1)
		run.commands.Go(func() {
			defer r.clients.Done()
			f(run.life)
		})
	}
}
