package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/claim"
	"lanternwick.org/wick/internal/flow"
	"lanternwick.org/wick/internal/hide"
	"lanternwick.org/wick/internal/node"
	"lanternwick.org/wick/internal/tunnel"
)

// spoiler is what one router of a mesh does to all that reaches it.
type spoiler struct {
	router   *router
	late     time.Duration
	swallows func(f *flow.Frame) bool
	cutsAt   time.Duration // the age at which it garbles its guests' legs, which closes them
}

// spoiledMesh returns a mesh whose first router owns a block, and a spoiler that has yet to be given a router.
func spoiledMesh(t *testing.T, seed uint64) (*mesh, claim.Address, *spoiler) {
	m, s := newMesh(t, 24, seed), &spoiler{}
	for _, r := range m.routers {
		legs, delay := map[[2]int]time.Duration{}, new(time.Duration)
		spoil := func(p tunnel.PeerID, f *flow.Frame) bool {
			if r != s.router {
				return false
			}
			*delay = s.late
			leg := [2]int{int(p), int(f.Label / 2)}
			if born, ok := legs[leg]; ok && s.cutsAt > 0 && f.Kind == flow.KindData && m.loop.Now() > born+s.cutsAt {
				f.Data[len(f.Data)-1]++
			}
			return s.swallows(f)
		}
		r.adjust = func(c *node.Config) {
			c.Hiding.Duty = func(now time.Duration, d hide.Duty) {
				if leg := [2]int{int(d.Friend), int(d.Label / 2)}; legs[leg] == 0 && d.Block == (claim.Address{}) {
					legs[leg] = now
				}
			}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return &backlog{Handler: sieve{h, spoil}, router: r, delay: delay}
			}
		}
	}
	block := m.start().routers[0].claim(2)
	m.run(30 * time.Second)
	return m, block, s
}

func TestAGuardThatDropsSessionsIsLeftThoughItAnswersLateAndCuts(t *testing.T) {
	for _, cutsAt := range []time.Duration{time.Second, 15 * time.Second, 35 * time.Second} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(cutsAt, seed), func(t *testing.T) {
				t.Parallel()
				m, _, s := spoiledMesh(t, seed)
				owner := m.routers[0].node.Hider()
				guard := owner.Guards()[0]
				*s = spoiler{m.doorOwner(guard), 3 * time.Second, func(f *flow.Frame) bool { return f.Kind == flow.KindBranch }, cutsAt}
				m.must("the guard is left", 10*time.Minute, func() bool { return owner.Guards()[0] != guard })
			})
		}
	}
}

func TestAStalledGuardIsRelievedInBoundedTime(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, block, s := spoiledMesh(t, seed)
			guards := m.routers[0].node.Hider().Guards()
			*s = spoiler{router: m.doorOwner(guards[0]), swallows: func(*flow.Frame) bool { return true }}
			// The longest gap between keepalives, the wait for one, and the fail-over. The standby may be stalled too, and then another is drawn.
			relief := func() bool {
				others := slices.DeleteFunc(m.routers[0].node.Hider().Guards(), func(a claim.Address) bool { return a == guards[0] })
				return len(others) > 1 || m.doorOwner(others[0]).node.Hider().Stats().Guarded >= len(m.routers[0].node.Block(block).Heralds)
			}
			m.must("another guard is called on", (20+15+5)*time.Second, relief)
		})
	}
}
