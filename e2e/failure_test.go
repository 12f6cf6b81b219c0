package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/daemon"
)

// adopt moves a router into this process, where its node can be looked at.
func (w *world) adopt(r *localmesh.Router, configure func(*node.Config)) *daemon.Daemon {
	w.Helper()
	r.Kill()
	ctx, stop := context.WithCancel(w.ctx)
	ready, ended := make(chan *daemon.Daemon, 1), make(chan error, 1)
	go func() {
		ended <- daemon.Run(ctx, r.Dir, daemon.Options{Configure: configure, Ready: func(d *daemon.Daemon) { ready <- d }})
		close(ready)
	}()
	w.Cleanup(func() {
		stop()
		w.check(<-ended)
	})
	d := <-ready
	if d == nil {
		w.FailNow()
	}
	w.check(r.Attach(w.ctx))
	w.check(w.mesh.AwaitFriends(w.ctx))
	return d
}

// behind returns the routers that stand behind some doors. No member could
// tell: it takes each router's secret.
func (w *world) behind(doors ...claim.Address) localmesh.Mesh {
	return slices.DeleteFunc(slices.Clone(w.mesh), func(r *localmesh.Router) bool {
		dir, err := home.Open(r.Dir)
		w.check(err)
		return !slices.Contains(doors, door.AddressOf(claim.NetworkNamed(localmesh.Network), dir.Secret()))
	})
}

// parts says who does what for a block.
type parts struct{ guard, heralds localmesh.Mesh }

func (w *world) parts(owner *daemon.Daemon, host string) parts {
	block, err := claim.ParseHost(host)
	w.check(err)
	var guards, heralds []claim.Address
	owner.With(func(_ time.Duration, n *node.Node) {
		guards, heralds = n.Guards(), slices.Clone(n.Block(block).Heralds)
	})
	return parts{w.behind(guards[0]), w.behind(heralds...)}
}

// Each case fails one router that is carrying a download.
func TestFailureOnThePath(t *testing.T) {
	long.Test(t)
	t.Parallel()
	roles := map[string]func(parts, *localmesh.Router) bool{
		"guard":  func(p parts, r *localmesh.Router) bool { return slices.Contains(p.guard, r) },
		"herald": func(p parts, r *localmesh.Router) bool { return slices.Contains(p.heralds, r) },
		"transit": func(p parts, r *localmesh.Router) bool {
			return !slices.Contains(p.guard, r) && !slices.Contains(p.heralds, r)
		},
	}
	failures := map[string]func(*memhost.Process){"dies": (*memhost.Process).Kill, "falls silent": func(p *memhost.Process) { p.CutOff(true) }}
	for role, plays := range roles {
		for failure, fail := range failures {
			t.Run(role+" "+failure, func(t *testing.T) {
				inVirtualTime(t, func(t testing.TB) {
					w, _, _ := newRing(t, 14)
					// Where the doors were drawn decides which path has such a router. An answer passes a herald only by chance, and for some owners never.
					for _, owner := range w.mesh[:4] {
						s := w.publish(owner)
						for _, reader := range w.mesh {
							if reader == owner {
								continue
							}
							d := w.beginDownload(reader, s)
							p := w.parts(inMemory(owner).Daemon, s.host)
							if i := slices.IndexFunc(d.path, func(r *localmesh.Router) bool { return r != owner && plays(p, r) }); i >= 0 {
								d.recovers(reader, func() { fail(inMemory(d.path[i])) })
								return
							}
						}
					}
					t.Fatalf("no path has a %s", role)
				})
			})
		}
	}
}
