package store_test

import (
	"context"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/daemon"
	"lanternwick.org/wick/internal/router/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type router struct {
	*daemon.Daemon
	dir *home.Dir
}

func start(t *testing.T, configure func(*node.Config)) router {
	settings := config.Default()
	settings.Listen, settings.Proxy = "127.0.0.1:0", "127.0.0.1:0"
	dir, err := home.Create(t.TempDir(), settings)
	check(t, err)
	ready, ended := make(chan *daemon.Daemon), make(chan error)
	go func() {
		ended <- daemon.Run(t.Context(), dir.Path(""), daemon.Options{Configure: configure, Ready: func(d *daemon.Daemon) { ready <- d }})
	}()
	t.Cleanup(func() { check(t, <-ended) })
	return router{<-ready, dir}
}

func (r router) status(t *testing.T) control.Status {
	status, err := r.Status(t.Context())
	check(t, err)
	return status
}

func (r router) change(t *testing.T, edit func(*home.State) error) {
	check(t, r.dir.Update(edit))
	check(t, r.Reload(t.Context()))
}

func (r router) hold(t *testing.T, name string) claim.Address {
	network, key, serving := claim.NetworkNamed(config.Default().Network), claim.BlockKey{name[0]}, claim.ServingKey{name[0]}
	b := home.Block{Name: name, Address: key.Address(network), Claim: key.Sign(network, 1, serving), Key: serving, Standing: home.Held}
	r.change(t, func(s *home.State) error {
		s.Blocks = append(s.Blocks, b)
		return nil
	})
	return b.Address
}

func TestAStalledDiskDropsNoTunnelAndAcknowledgesNothing(t *testing.T) {
	long.Test(t)
	disk := new(store.Stalling)
	file, err := disk.Open()
	check(t, err)
	t.Cleanup(func() { file.Close() })
	owner, stalled := start(t, nil), start(t, func(c *node.Config) { c.Store = file })
	for _, pair := range [][2]router{{owner, stalled}, {stalled, owner}} {
		pair[0].change(t, func(s *home.State) error {
			return s.AddFriend("friend", home.Key(node.TunnelKey(pair[1].dir.Secret()).Public()), []string{pair[1].status(t).Listen})
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	old := owner.hold(t, "old")
	check(t, owner.WaitSaved(ctx, "old"))

	disk.Lock()
	pinged := make(chan error, 1)
	go func() {
		_, err := stalled.Ping(ctx, old.Host()) // has to read the record
		pinged <- err
	}()
	_, err = stalled.Ping(ctx, owner.hold(t, "new").Host())
	const stall = 3 // seconds, which is thrice the silence that ends a tunnel
	time.Sleep(stall * time.Second)
	status, early := owner.status(t), len(pinged)
	disk.Unlock()

	if f := status.Friends[0]; err != nil || !f.Up || f.SinceSeconds < stall || status.Blocks[1].Saved || early > 0 {
		t.Errorf("pinging a new block: %v; %d read the disk; friend %+v; block %+v", err, early, f, status.Blocks[1])
	}
	check(t, <-pinged)
	check(t, owner.WaitSaved(ctx, "new"))
}
