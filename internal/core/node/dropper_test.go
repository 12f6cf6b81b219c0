package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

// sieve drops the frames that swallows names.
type sieve struct {
	tunnel.Handler
	swallows func(from tunnel.PeerID, f *flow.Frame) bool
}

func (s sieve) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	frames := parts.Frames
	kept := slices.Clone(payload[:len(payload)-len(frames)])
	for f := new(flow.Frame); len(frames) > 0; {
		if frames, _ = f.Parse(frames); !s.swallows(p, f) {
			kept = f.Append(kept)
		}
	}
	s.Handler.Deliver(now, p, kept)
}

func starts(f *flow.Frame) bool { return f.Kind == flow.KindOpen || f.Kind == flow.KindBranch }

// besideADropper returns a ring of doors, and a router that hangs from it by two
// friends. One leads to nearly every door, and swallows flows once told to. The
// other begins a long way round, without doors.
func besideADropper(t *testing.T) (m *mesh, victim *router, dropping *bool) {
	const ring, chain = 60, 8
	m, dropping = newMesh(t, ring+chain+1, 1), new(bool)
	join := func(a, b int) {
		m.routers[a].friends, m.routers[b].friends = append(m.routers[a].friends, b), append(m.routers[b].friends, a)
	}
	for i, r := range m.routers {
		r.friends, r.adjust = nil, func(c *node.Config) {
			c.Hiding = node.Policy{ForceDoor: 0 < i && i < ring, DoorShare: 1e-9, MinDoors: -1}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool { return i == 0 && *dropping && starts(f) }}
			}
		}
	}
	for i := range ring {
		join(i, (i+1)%ring)
		join(i, (i+3)%ring)
	}
	join(ring/2, ring)
	for i := range chain {
		join(ring+i, ring+i+1)
	}
	join(ring+chain, 0)
	return m.start(), m.routers[ring+chain], dropping
}

func TestAReaderFindsItsOtherFriend(t *testing.T) {
	t.Parallel()
	m, reader, dropping := besideADropper(t)
	var blocks []claim.Address
	for i := range 12 {
		blocks = append(blocks, m.routers[8+i].claim(0))
	}
	*dropping = true
	for i, block := range blocks {
		reader.fetch(block, 1).from(m.routers[8+i], 15*time.Second)
	}
}

func TestAnOwnerFindsAGuardBehindItsOtherFriend(t *testing.T) {
	t.Parallel()
	m, owner, dropping := besideADropper(t)
	block := owner.claim(2)
	*dropping = true
	owner.kill()
	owner.start()
	m.must("the owner is tethered again", 20*time.Second, func() bool { return owner.node.Block(block).Reachable })
}

// watched returns a mesh in which swallows sees each frame, and the router that sent it.
func watched(t *testing.T, swallows func(from *router, f *flow.Frame) bool) *mesh {
	m := newMesh(t, 24, 1)
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool { return swallows(m.routers[r.friends[p]], f) }}
			}
		}
	}
	return m.start()
}

// claimApart holds a block none of whose heralds is one of the router's guards. A guard needs no flow to be its own herald.
func (r *router) claimApart(admits func(claim.Link) bool) claim.Address {
	for {
		holding := r.m.holding(r.m.secret(), 1, 2)
		holding.Admits = admits
		block := r.hold(holding)
		if !slices.ContainsFunc(r.node.Block(block).Heralds, func(h claim.Address) bool { return slices.Contains(r.node.Guards(), h) }) {
			return block
		}
		r.held = r.held[:len(r.held)-1]
		r.node.Release(r.m.loop.Now(), block)
	}
}

func TestASwallowedSecondLegStraysBriskly(t *testing.T) {
	t.Parallel()
	var guard *router
	var herald claim.Address
	tries := 0
	m := watched(t, func(from *router, f *flow.Frame) bool {
		swallowed := from == guard && f.Kind == flow.KindOpen && f.Address == herald
		if swallowed && f.Path == flow.Stray {
			tries++
		}
		return swallowed
	})
	owner := m.routers[0]
	block := owner.claim(2)
	guard = m.doorOwner(owner.node.Guards()[0])
	herald = slices.DeleteFunc(slices.Clone(owner.node.Block(block).Heralds), func(a claim.Address) bool { return m.doorOwner(a) == guard })[0]
	guard.kill()
	guard.start()
	m.must("eight strays", 20*time.Second, func() bool { return tries >= 8 })
	m.run(10 * time.Minute)
	if before := tries; m.until(time.Minute, func() bool { return tries > before+4 }) {
		t.Error("the strays never slow down")
	}
}

func TestAnOwnerWhoseLegsAreAllSwallowedDrawsFewGuards(t *testing.T) {
	t.Parallel()
	var owner *router
	m := watched(t, func(from *router, f *flow.Frame) bool { return from == owner && starts(f) })
	owner = m.routers[0]
	owner.kill()
	owner.start()
	draws, last := 0, owner.node.Guards()
	for range 300 {
		m.run(time.Second)
		if now := owner.node.Guards(); !slices.Equal(now, last) {
			draws, last = draws+1, now
		}
	}
	if draws < 3 || draws > 12 {
		t.Errorf("%d guards were drawn in five minutes", draws)
	}
}

func TestALegThatPassesOnlyKeepalivesIsReopened(t *testing.T) {
	t.Parallel()
	var guard *router
	strayed := false
	m := watched(t, func(from *router, f *flow.Frame) bool {
		strayed = strayed || guard != nil && from.number == 0 && f.Kind == flow.KindOpen && f.Path == flow.Stray && guard.node.Door().Address() == f.Address
		return from == guard && f.Kind == flow.KindBranch
	})
	block := m.routers[0].claim(2)
	guard = m.doorOwner(m.routers[0].node.Guards()[0])
	m.routers[12].fetch(block, 1)
	m.must("the first leg strays", 6*time.Second, func() bool { return strayed })
}
