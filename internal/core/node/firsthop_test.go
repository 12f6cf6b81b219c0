package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

// twoWays is a ring of doors, and an owner with two friends. Each friend joins the ring at two opposite places.
type twoWays struct {
	*mesh
	owner *router
	block claim.Address

	sent     map[*router]int // bytes from the owner to each friend
	legs     map[*router]int // that it has opened by each
	visited  time.Duration   // when the owner was last brought a session
	reaction time.Duration   // from then until a friend had its first bytes
}

func newTwoWays(t *testing.T, seed uint64) *twoWays {
	const ring = 48
	w := &twoWays{mesh: newMesh(t, ring+3, seed), sent: map[*router]int{}, legs: map[*router]int{}}
	w.owner = w.routers[ring+2]
	join := func(a, b int) {
		w.routers[a].friends, w.routers[b].friends = append(w.routers[a].friends, b), append(w.routers[b].friends, a)
	}
	for i, r := range w.routers {
		r.friends, r.adjust = nil, func(c *node.Config) {
			c.Hiding = node.Policy{ForceDoor: i < ring, DoorShare: 1e-9, MinDoors: -1, Wait: -1, SelfTest: -1}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool { w.hear(r, w.routers[r.friends[p]], f); return false }}
			}
		}
	}
	for i := range ring {
		join(i, (i+1)%ring)
		join(i, (i+2)%ring)
	}
	for friend := range 2 {
		join(ring+friend, ring+2)
		join(ring+friend, 2*friend)
		join(ring+friend, 2*friend+ring/2)
	}
	w.start()
	w.block = w.owner.claim(2)
	return w
}

func (w *twoWays) hear(at, from *router, f *flow.Frame) {
	switch {
	case at == w.owner && f.Kind == flow.KindBranch && w.visited == 0:
		w.visited = w.loop.Now()
	case from == w.owner && f.Kind == flow.KindData:
		if len(f.Data) > 2 && f.Data[2] == leg.TagLeg && f.Label%2 == 0 {
			w.legs[at]++
		}
		if w.sent[at] += len(f.Data); w.visited != 0 && w.reaction == 0 {
			w.reaction = w.loop.Now() - w.visited
		}
	}
}

// carrier fetches a page, and returns the friend that it left by.
func (w *twoWays) carrier() *router {
	clear(w.sent)
	w.visited, w.reaction = 0, 0
	w.routers[12].fetch(w.block, 200).from(w.owner, 15*time.Second)
	a, b := w.routers[w.owner.friends[0]], w.routers[w.owner.friends[1]]
	if w.sent[a] > w.sent[b] {
		return a
	}
	return b
}

func TestAFailureBeyondTheFirstHopBringsInNoOtherFriend(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, beyond := newTwoWays(t, seed/2), 1+seed%2
		first := w.carrier()
		w.routers[first.friends[beyond]].kill()
		for range 4 {
			if w.carrier() != first {
				t.Errorf("seed %d: the second friend carried a page after router %d died", seed, first.friends[beyond])
			}
			w.run(3 * time.Second)
		}
	}
}

func TestALegForAnOutageIsPaddedFurther(t *testing.T) {
	t.Parallel()
	w := newTwoWays(t, 1)
	first := w.carrier()
	usual := w.reaction
	first.kill()
	w.run(10 * time.Second)
	if w.carrier(); w.reaction < usual+2*linkDelay {
		t.Errorf("the owner answers in %v by its second friend, and in %v by its first", w.reaction, usual)
	}
}

func TestAStandbyThatDropsPollsBringsAboutNoTest(t *testing.T) {
	t.Parallel()
	var standby *router
	var heralds []claim.Address
	dropped := 0
	m := watched(t, func(from *router, f *flow.Frame) bool {
		drops := from == standby && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address)
		if drops {
			dropped++
		}
		return drops
	})
	owner := m.routers[0].node
	heralds = owner.Block(m.routers[0].claimApart(nil)).Heralds
	standby = m.doorOwner(owner.Guards()[1])
	if m.until(2*time.Minute, func() bool { return owner.Status().Streams > 0 }) || dropped == 0 {
		t.Errorf("the owner has %d streams after %d flows were dropped", owner.Status().Streams, dropped)
	}
}

func TestAnOwnerReadsItsBlockThoughItsFirstGuardsPassNoCallOn(t *testing.T) {
	t.Parallel()
	var droppers []*router
	m := watched(t, func(from *router, f *flow.Frame) bool {
		return f.Kind == flow.KindOpen && slices.Contains(droppers, from)
	})
	owner := m.routers[0]
	block := owner.claimApart(nil)
	owner.kill() // after a restart its block is not new
	owner.start()
	m.run(20 * time.Second)
	for _, guard := range owner.node.Guards()[:2] {
		droppers = append(droppers, m.doorOwner(guard))
	}
	owner.fetch(block, 1).from(owner, promised)
}

func TestAReaderWhoseEntriesAllGoDeafDrawsAnother(t *testing.T) {
	t.Parallel()
	m, deaf := newMesh(t, 40, 1), []claim.Address(nil)
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(tunnel.PeerID, *flow.Frame) bool {
					return deaf != nil && slices.Contains(deaf, r.node.Door().Address())
				}}
			}
		}
	}
	reader := m.start().routers[0]
	block := m.routers[20].claim(2)
	deaf = reader.node.Entries()
	reader.fetch(block, 1)
	m.must("another entry leads", 20*time.Second, func() bool { return !slices.Contains(deaf, reader.node.Entries()[0]) })
}
