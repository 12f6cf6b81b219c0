package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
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
func besideADropper(t *testing.T) (m *nodemesh.Mesh, victim *nodemesh.Router, dropping *bool) {
	const ring, chain = 60, 8
	m, dropping = nodemesh.New(t, ring+chain+1, 1), new(bool)
	join := func(a, b int) {
		m.Routers[a].Friends, m.Routers[b].Friends = append(m.Routers[a].Friends, b), append(m.Routers[b].Friends, a)
	}
	for i, r := range m.Routers {
		r.Friends, r.Adjust = nil, func(c *node.Config) {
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
	return m.Start(), m.Routers[ring+chain], dropping
}

func TestAReaderFindsItsOtherFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, reader, dropping := besideADropper(t)
	var blocks []claim.Address
	for i := range 12 {
		blocks = append(blocks, m.Routers[8+i].Claim(0))
	}
	*dropping = true
	for i, block := range blocks {
		reader.Fetch(block, 1).From(m.Routers[8+i], 15*time.Second)
	}
}

func TestAnOwnerFindsAGuardBehindItsOtherFriend(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, owner, dropping := besideADropper(t)
	block := owner.Claim(2)
	*dropping = true
	owner.Kill()
	owner.Start()
	m.Must("the owner is tethered again", 20*time.Second, func() bool { return owner.Node.Block(block).Reachable })
}

// watched returns a mesh in which swallows sees each frame, and the router that sent it.
func watched(t *testing.T, swallows func(from *nodemesh.Router, f *flow.Frame) bool) *nodemesh.Mesh {
	m := nodemesh.New(t, 24, 1)
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool { return swallows(m.Routers[r.Friends[p]], f) }}
			}
		}
	}
	return m.Start()
}

// claimApart holds a block none of whose heralds is one of the router's guards. A guard needs no flow to be its own herald.
func claimApart(r *nodemesh.Router, admits func(claim.Link) bool) claim.Address {
	for {
		holding := r.Mesh.Holding(r.Mesh.Secret(), 1, 2)
		holding.Admits = admits
		block := r.Hold(holding)
		if !slices.ContainsFunc(r.Node.Block(block).Heralds, func(h claim.Address) bool { return slices.Contains(r.Node.Guards(), h) }) {
			return block
		}
		r.Held = r.Held[:len(r.Held)-1]
		r.Node.Release(r.Mesh.Loop.Now(), block)
	}
}

func TestASwallowedSecondLegStraysBriskly(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var guard *nodemesh.Router
	var herald claim.Address
	tries := 0
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		swallowed := from == guard && f.Kind == flow.KindOpen && f.Address == herald
		if swallowed && f.Path == flow.Stray {
			tries++
		}
		return swallowed
	})
	owner := m.Routers[0]
	block := owner.Claim(2)
	guard = m.DoorOwner(owner.Node.Guards()[0])
	herald = slices.DeleteFunc(slices.Clone(owner.Node.Block(block).Heralds), func(a claim.Address) bool { return m.DoorOwner(a) == guard })[0]
	guard.Kill()
	guard.Start()
	m.Must("eight strays", 20*time.Second, func() bool { return tries >= 8 })
	m.Run(10 * time.Minute)
	if before := tries; m.Until(time.Minute, func() bool { return tries > before+4 }) {
		t.Error("the strays never slow down")
	}
}

func TestAnOwnerWhoseLegsAreAllSwallowedDrawsFewGuards(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var owner *nodemesh.Router
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool { return from == owner && starts(f) })
	owner = m.Routers[0]
	owner.Kill()
	owner.Start()
	draws, last := 0, owner.Node.Guards()
	for range 300 {
		m.Run(time.Second)
		if now := owner.Node.Guards(); !slices.Equal(now, last) {
			draws, last = draws+1, now
		}
	}
	if draws < 3 || draws > 12 {
		t.Errorf("%d guards were drawn in five minutes", draws)
	}
}

func TestALegThatPassesOnlyKeepalivesIsReopened(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var guard *nodemesh.Router
	strayed := false
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		strayed = strayed || guard != nil && from.Number == 0 && f.Kind == flow.KindOpen && f.Path == flow.Stray && guard.Node.Door().Address() == f.Address
		return from == guard && f.Kind == flow.KindBranch
	})
	block := m.Routers[0].Claim(2)
	guard = m.DoorOwner(m.Routers[0].Node.Guards()[0])
	m.Routers[12].Fetch(block, 1)
	m.Must("the first leg strays", 6*time.Second, func() bool { return strayed })
}
