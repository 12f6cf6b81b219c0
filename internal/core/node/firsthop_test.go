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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// twoWays is a ring of doors, and an owner with two friends. Each friend joins the ring at two opposite places.
type twoWays struct {
	*nodemesh.Mesh
	owner *nodemesh.Router
	block claim.Address

	sent     map[*nodemesh.Router]int // bytes from the owner to each friend
	legs     map[*nodemesh.Router]int // that it has opened by each
	visited  time.Duration            // when the owner was last brought a session
	reaction time.Duration            // from then until a friend had its first bytes
}

func newTwoWays(t *testing.T, seed uint64) *twoWays {
	const ring = 48
	w := &twoWays{Mesh: nodemesh.New(t, ring+3, seed), sent: map[*nodemesh.Router]int{}, legs: map[*nodemesh.Router]int{}}
	w.owner = w.Routers[ring+2]
	join := func(a, b int) {
		w.Routers[a].Friends, w.Routers[b].Friends = append(w.Routers[a].Friends, b), append(w.Routers[b].Friends, a)
	}
	for i, r := range w.Routers {
		r.Friends, r.Adjust = nil, func(c *node.Config) {
			c.Hiding = node.Policy{ForceDoor: i < ring, DoorShare: 1e-9, MinDoors: -1, Wait: -1, SelfTest: -1}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool { w.hear(r, w.Routers[r.Friends[p]], f); return false }}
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
	w.Start()
	w.block = w.owner.Claim(2)
	return w
}

func (w *twoWays) hear(at, from *nodemesh.Router, f *flow.Frame) {
	switch {
	case at == w.owner && f.Kind == flow.KindBranch && w.visited == 0:
		w.visited = w.Loop.Now()
	case from == w.owner && f.Kind == flow.KindData:
		if len(f.Data) > 2 && f.Data[2] == leg.TagLeg && f.Label%2 == 0 {
			w.legs[at]++
		}
		if w.sent[at] += len(f.Data); w.visited != 0 && w.reaction == 0 {
			w.reaction = w.Loop.Now() - w.visited
		}
	}
}

// carrier fetches a page, and returns the friend that it left by.
func (w *twoWays) carrier() *nodemesh.Router {
	clear(w.sent)
	w.visited, w.reaction = 0, 0
	w.Routers[12].Fetch(w.block, 200).From(w.owner, 15*time.Second)
	a, b := w.Routers[w.owner.Friends[0]], w.Routers[w.owner.Friends[1]]
	if w.sent[a] > w.sent[b] {
		return a
	}
	return b
}

func TestAFailureBeyondTheFirstHopBringsInNoOtherFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		w, beyond := newTwoWays(t, seed/2), 1+seed%2
		first := w.carrier()
		w.Routers[first.Friends[beyond]].Kill()
		for range 4 {
			if w.carrier() != first {
				t.Errorf("seed %d: the second friend carried a page after router %d died", seed, first.Friends[beyond])
			}
			w.Run(3 * time.Second)
		}
	}
}

func TestALegForAnOutageIsPaddedFurther(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newTwoWays(t, 1)
	first := w.carrier()
	usual := w.reaction
	first.Kill()
	w.Run(10 * time.Second)
	if w.carrier(); w.reaction < usual+2*nodemesh.LinkDelay {
		t.Errorf("the owner answers in %v by its second friend, and in %v by its first", w.reaction, usual)
	}
}

func TestAStandbyThatDropsPollsBringsAboutNoTest(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var standby *nodemesh.Router
	var heralds []claim.Address
	dropped := 0
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		drops := from == standby && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address)
		if drops {
			dropped++
		}
		return drops
	})
	owner := m.Routers[0].Node
	heralds = owner.Block(claimApart(m.Routers[0], nil)).Heralds
	standby = m.DoorOwner(owner.Guards()[1])
	if m.Until(2*time.Minute, func() bool { return owner.Status().Streams > 0 }) || dropped == 0 {
		t.Errorf("the owner has %d streams after %d flows were dropped", owner.Status().Streams, dropped)
	}
}

func TestAnOwnerReadsItsBlockThoughItsFirstGuardsPassNoCallOn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var droppers []*nodemesh.Router
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		return f.Kind == flow.KindOpen && slices.Contains(droppers, from)
	})
	owner := m.Routers[0]
	block := claimApart(owner, nil)
	owner.Kill() // after a restart its block is not new
	owner.Start()
	m.Run(20 * time.Second)
	for _, guard := range owner.Node.Guards()[:2] {
		droppers = append(droppers, m.DoorOwner(guard))
	}
	owner.Fetch(block, 1).From(owner, promised)
}

func TestAReaderWhoseEntriesAllGoDeafDrawsAnother(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, deaf := nodemesh.New(t, 40, 1), []claim.Address(nil)
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(tunnel.PeerID, *flow.Frame) bool {
					return deaf != nil && slices.Contains(deaf, r.Node.Door().Address())
				}}
			}
		}
	}
	reader := m.Start().Routers[0]
	block := m.Routers[20].Claim(2)
	deaf = reader.Node.Entries()
	reader.Fetch(block, 1)
	m.Must("another entry leads", 20*time.Second, func() bool { return !slices.Contains(deaf, reader.Node.Entries()[0]) })
}
