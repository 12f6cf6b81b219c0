package e2e

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/lab/hostile"
)

// wiretap keeps all that a router's tunnels deliver, decrypted.
type wiretap struct {
	tunnel.Handler
	mu    sync.Mutex
	heard []byte
}

func (t *wiretap) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	t.mu.Lock()
	t.heard = append(t.heard, payload...)
	t.mu.Unlock()
	t.Handler.Deliver(now, p, payload)
}

func (t *wiretap) hears(text []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return bytes.Contains(t.heard, text)
}

func TestForgerGetsNothingReadable(t *testing.T) {
	long.Test(t)
	// The stranger is the reader's only friend for the first fetch, and then its shortest way to the owner.
	w := newWorld(t, 6, [][2]int{{0, 1}, {1, 2}, {0, 3}, {3, 4}, {4, 5}})
	owner, stranger, reader := w.mesh[0], w.mesh[1], w.mesh[2]
	var forger *hostile.Router
	var fooled atomic.Int64
	var tap wiretap
	inside := w.adopt(stranger, func(config *node.Config) {
		forger = hostile.New(hostile.Config{Stolen: func(claim.Address, []byte) { fooled.Add(1) }}, config)
		inner := config.Intercept
		config.Intercept = func(h tunnel.Handler) tunnel.Handler {
			tap.Handler = inner(h)
			return &tap
		}
	})
	s := w.publish(owner, "--legs", "0")
	block, err := claim.ParseHost(s.host)
	w.check(err)
	path, err := w.mesh.Carriers(w.ctx, len(s.document), func() error {
		w.fetch(reader, s)
		return nil
	})
	w.check(err)
	if !slices.Contains(path, stranger) {
		t.Fatal("the stranger did not carry the first fetch")
	}
	genuine := w.knownClaim(reader, s.host)
	w.check(localmesh.Befriend(w.ctx, reader, w.mesh[5]))
	w.check(w.mesh.AwaitFriends(w.ctx))

	inside.With(func(time.Duration, *node.Node) { forger.Forge(block) })
	go func() {
		for ; w.ctx.Err() == nil; time.Sleep(hostile.TickPeriod) {
			inside.With(func(now time.Duration, n *node.Node) { forger.Tick(now, n, n.Tunnels().Wake) })
		}
	}()
	w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Counters.Rejected > 0 }))
	for range 3 {
		begun := time.Now()
		w.fetch(reader.Forgetful(), s)
		t.Logf("a fetch past the forger took %v", time.Since(begun))
	}
	if w.knownClaim(reader, s.host) != genuine || fooled.Load() != 0 {
		t.Errorf("the forgery was believed, and %d sessions reached the forger", fooled.Load())
	}
	// The block's claim may have entered at the stranger's own door, but another's door can only come from a friend.
	var public claim.Claim
	inside.With(func(_ time.Duration, n *node.Node) {
		for _, door := range n.Table().Doors(nil) {
			if door.Address != n.Door().Address() {
				public, _ = n.Table().Claim(door.Address)
			}
		}
	})
	if public == (claim.Claim{}) || !tap.hears(public[1:33]) {
		t.Error("the wiretap missed a door's key, which is public")
	}
	for _, secret := range [][]byte{[]byte("GET /"), []byte(s.host[:16]), s.document[:16], s.document[1000:1016]} {
		if tap.hears(secret) {
			t.Errorf("the stranger read %q", secret)
		}
	}
}
