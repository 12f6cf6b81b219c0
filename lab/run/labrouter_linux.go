package run

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/internal/router/daemon"
	"lanternwick.org/wick/internal/router/engine"
	"lanternwick.org/wick/lab/hostile"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

const (
	logEvery       = time.Second
	dismissalLimit = 5 * time.Second
)

// role is the file that tells a lab-built router what to do besides routing.
type role struct {
	Dir        string
	Hostile    bool // now or later
	Forging    []forgery
	Observing  *observation
	Misconduct *misconduct
}

// begun reports whether it is time to misbehave.
func (r *role) begun() bool {
	if c := r.Misconduct; c != nil {
		return !c.From.IsZero() && time.Now().After(c.From)
	}
	return r.Forging != nil
}

type observation struct {
	Out     string
	Router  int
	Friends []int // in the order they were added
	Blocks  []claim.Address
}

type forgery struct {
	Block    claim.Address
	Services []home.Service
}

func (r *router) rolePath() string { return r.dir + ".role" }

func (r *router) writeRole() error {
	data, err := json.Marshal(r.role)
	if err != nil {
		return err
	}
	return store.WriteFile(r.rolePath(), data)
}

func readRole(path string) (r role, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	return r, json.Unmarshal(data, &r)
}

// commandLine starts the unmodified wick, unless the router has a role.
func (r *router) commandLine() ([]string, error) {
	r.role.Hostile = slices.ContainsFunc(r.m.w.Events, func(e workload.Event) bool { return e.Do == workload.Forge && e.Router == r.id })
	if r.hostile() {
		r.role.Hostile, r.role.Misconduct = true, r.misconduct()
	}
	if len(r.m.Observed) > 0 && slices.Contains(r.m.w.Observers, r.id) {
		r.role.Observing = r.observation()
	} else if !r.role.Hostile {
		return []string{r.m.Wick, "run", "--dir", r.dir}, nil
	}
	r.role.Dir = r.dir
	return append(slices.Clone(r.m.LabRouter), r.rolePath()), r.writeRole()
}

func (r *router) observation() *observation {
	o := &observation{Out: r.m.Out, Router: r.id}
	for _, end := range r.m.ends[r.id] {
		o.Friends = append(o.Friends, end.Friend)
	}
	for _, block := range r.m.Observed {
		o.Blocks = append(o.Blocks, r.m.keys.addresses[block])
	}
	return o
}

// writeManifest tells the reader of the observers' logs which block is which, and when time 0 was.
func (m *machine) writeManifest() error {
	if len(m.Observed) == 0 || len(m.w.Observers) == 0 {
		return nil
	}
	manifest := observe.Manifest{Addresses: make([]claim.Address, len(m.w.Blocks)), Zero: time.Duration(m.timeOf(0).UnixNano()), Lures: m.Lures}
	for _, block := range m.Observed {
		manifest.Addresses[block] = m.keys.addresses[block]
	}
	return manifest.Write(m.Out)
}

func (r *router) forge(ctx context.Context, block int) error {
	services, err := r.servicesOf(ctx, block)
	if err != nil {
		return err
	}
	r.role.Forging = append(r.role.Forging, forgery{r.m.keys.addresses[block], services})
	return r.writeRole()
}

// labRouter is the shipped daemon with the lab's hooks. Its fields are used under the daemon's lock.
type labRouter struct {
	role
	hostile  *hostile.Router   // nil unless it ever misbehaves
	recorder *observe.Recorder // nil unless it observes
}

// ServeLabRouter runs an observer or a hostile router, whose role is in the file.
func ServeLabRouter(ctx context.Context, rolePath string) (err error) {
	l := new(labRouter)
	if l.role, err = readRole(rolePath); err != nil {
		return err
	}
	if l.Observing != nil {
		log, err := observe.CreateLog(l.Observing.Out, l.Observing.Router)
		if err != nil {
			return err
		}
		defer log.Close()
		l.recorder = l.Observing.newRecorder(log)
		defer l.recorder.Close()
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	daemon.TuneProcess()
	err = daemon.Run(ctx, l.Dir, daemon.Options{
		Log:       slog.Default(),
		Configure: l.configure,
		Contended: engine.AwaitTurns,
		Ready:     func(d *daemon.Daemon) { go func() { stop(l.follow(ctx, d, rolePath)) }() },
	})
	return errors.Join(err, context.Cause(ctx))
}

func (l *labRouter) configure(config *node.Config) {
	if l.Hostile {
		conduct := hostile.Config{Stolen: l.passOn}
		_, _ = config.Rand.Read(conduct.Seed[:]) // cannot fail
		if c := l.Misconduct; c != nil {
			conduct.Misdeed, conduct.Targets = c.Misdeed, c.Targets
		}
		l.hostile = hostile.New(conduct, config)
	}
	if l.recorder != nil {
		// The node's clock began a moment ago, and logs are in Unix time. follow corrects the moment.
		l.recorder.Offset = time.Duration(time.Now().UnixNano())
		l.recorder.Attach(config)
	}
}

func (o *observation) newRecorder(log io.Writer) *observe.Recorder {
	followed := map[claim.Address]bool{}
	for _, block := range o.Blocks {
		followed[block] = true
	}
	return observe.New(observe.Config{Router: o.Router, Friends: o.Friends, Out: log, Follow: func(a claim.Address) bool { return followed[a] }})
}

func (l *labRouter) follow(ctx context.Context, d *daemon.Daemon, rolePath string) error {
	if l.recorder != nil {
		d.With(func(now time.Duration, _ *node.Node) { l.recorder.Offset = time.Duration(time.Now().UnixNano()) - now })
	}
	period := logEvery
	if l.Hostile {
		period = hostile.TickPeriod
	}
	acts, err := os.Create(actsPath(l.Dir))
	if err != nil {
		return err
	}
	defer acts.Close()
	ticks := time.NewTicker(period)
	defer ticks.Stop()
	for ; ctx.Err() == nil; <-ticks.C {
		latest, err := readRole(rolePath)
		if err == nil && l.recorder != nil {
			err = l.recorder.Flush()
		}
		if err != nil {
			return err
		}
		if !latest.begun() {
			continue
		}
		var count []byte
		d.With(func(now time.Duration, n *node.Node) {
			l.Forging = latest.Forging
			for _, f := range l.Forging {
				l.hostile.Forge(f.Block)
			}
			l.hostile.Tick(now, n, n.Tunnels().Wake)
			count = binary.BigEndian.AppendUint64(nil, uint64(l.hostile.Acts()))
		})
		if _, err := acts.WriteAt(count, 0); err != nil {
			return err
		}
	}
	return nil
}

// passOn hands a request that the forger has decrypted to its service, which records the misdelivery.
// That voids the run, so the reader needs no answer.
func (l *labRouter) passOn(block claim.Address, read []byte) {
	request := []byte("GET /fetch/-1/bytes/0 HTTP/1.0\r\n\r\n")
	if start := bytes.Index(read, []byte("GET /")); start >= 0 {
		request = slices.Clone(read[start:])
	}
	f := l.Forging[slices.IndexFunc(l.Forging, func(f forgery) bool { return f.Block == block })]
	go func() {
		conn, err := net.Dial("tcp", f.Services[0].Target)
		if err == nil {
			defer conn.Close()
			_, err = conn.Write(request)
		}
		if err != nil {
			panic(fmt.Sprint("a misdelivery could not be recorded: ", err)) // the lab reports the crash
		}
	}()
}

// closeLog ends an observer in good order, so that it logs the flows that are still open.
func (r *router) closeLog() error {
	p := r.running()
	if p == nil || r.role.Observing == nil {
		return nil
	}
	p.steady()
	p.dismissed.Store(true)
	defer time.AfterFunc(dismissalLimit, p.kill).Stop()
	err := p.Signal(syscall.SIGTERM)
	<-p.Exited()
	return err
}
