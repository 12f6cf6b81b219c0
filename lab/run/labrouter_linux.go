package run

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/daemon"
	"lanternwick.org/wick/internal/home"
	"lanternwick.org/wick/internal/node"
	"lanternwick.org/wick/internal/session"
	"lanternwick.org/wick/lab/forge"
	"lanternwick.org/wick/lab/workload"
)

const rolePoll = 200 * time.Millisecond

// role is the file that tells a lab-built router what to do besides routing.
type role struct {
	Dir     string
	Forging []forgery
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
	return home.WriteFile(r.rolePath(), data)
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
	forges := slices.ContainsFunc(r.m.w.Events, func(e workload.Event) bool { return e.Do == workload.Forge && e.Router == r.id })
	if !forges {
		return []string{r.m.Wick, "run", "--dir", r.dir}, nil
	}
	r.role.Dir = r.dir
	return append(slices.Clone(r.m.LabRouter), r.rolePath()), r.writeRole()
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
	forger *forge.Forger
}

// ServeLabRouter runs an observer or forger, whose role is in the file.
func ServeLabRouter(ctx context.Context, rolePath string) (err error) {
	l := new(labRouter)
	if l.role, err = readRole(rolePath); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	daemon.TuneProcess()
	err = daemon.Run(ctx, l.Dir, daemon.Options{
		Log:       slog.Default(),
		Configure: l.configure,
		Ready:     func(d *daemon.Daemon) { go func() { stop(l.follow(ctx, d, rolePath)) }() },
	})
	return errors.Join(err, context.Cause(ctx))
}

func (l *labRouter) configure(config *node.Config) {
	l.forger = forge.Attach(config, l.serveFooled)
}

func (l *labRouter) follow(ctx context.Context, d *daemon.Daemon, rolePath string) error {
	for sleepUntil(ctx, time.Now().Add(rolePoll)) == nil {
		latest, err := readRole(rolePath)
		if err != nil {
			return err
		}
		d.With(func(now time.Duration, n *node.Node) {
			l.Forging = latest.Forging
			for _, f := range l.Forging {
				if !l.forger.Forges(f.Block) {
					l.forger.Forge(now, n, f.Block)
				}
			}
		})
	}
	return nil
}

// serveFooled passes a reader's request to the forger's service, which records the misdelivery. That
// voids the run, so no answer is needed.
func (l *labRouter) serveFooled(s *session.Stream) {
	f := l.Forging[slices.IndexFunc(l.Forging, func(f forgery) bool { return f.Block == s.Block() })]
	s.Notify = func() {
		request := make([]byte, readBytes)
		n, _ := s.Read(request)
		if n == 0 {
			return
		}
		s.Abort()
		go func() {
			conn, err := net.Dial("tcp", f.Services[0].Target)
			if err == nil {
				defer conn.Close()
				_, err = conn.Write(request[:n])
			}
			if err != nil {
				panic(fmt.Sprint("a misdelivery could not be recorded: ", err)) // the lab reports the crash
			}
		}()
	}
	s.Notify()
}
