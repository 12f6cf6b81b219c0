package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// A change of metrics that a reader could bring about would name the owner.
func TestNoCrowdHasAFriendShunnedWhoseOwnWayOnIsSlow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, others := withOutsiders(t, 20, 5, 1)
	owner, friend, narrow, other, between := others[0], others[1], others[2], others[3], others[4]
	join(owner, friend, other)
	join(narrow, friend, m.Routers[10])
	join(between, other, m.Routers[0])
	between.Delay = 100 * time.Millisecond
	block := m.Start().Routers[owner.Number].Claim(2)
	narrow.ByteTime = 8 * time.Millisecond / 64 // kbit/s
	m.Run(10 * time.Second)
	for i := range 100 {
		m.Routers[i%20].Fetch(block, 50)
	}
	if m.Until(2*time.Minute, func() bool { return owner.Node.Drops(0) }) {
		t.Errorf("the friend is shunned at %v", m.Loop.Now())
	}
}

// besideABlackHole returns an owner whose first friend is the best way to every door, and swallows flows once told to.
func besideABlackHole(t *testing.T) (*nodemesh.Mesh, *nodemesh.Router, claim.Address, *bool) {
	m, others := withOutsiders(t, 20, 4, 1)
	owner, hole, good, between := others[0], others[1], others[2], others[3]
	dropping, before := false, hole.Adjust
	hole.Adjust = func(c *node.Config) {
		before(c)
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool { return dropping && starts(f) }}
		}
	}
	join(hole, m.Routers[:20]...)
	join(owner, hole, good)
	join(between, good, m.Routers[0])
	m.Start()
	block := owner.Claim(2)
	m.Routers[10].Fetch(block, 1).From(owner, promised)
	return m, owner, block, &dropping
}

// Its own sessions excuse a silence, and that must not add up for ever.
func TestABusyOwnerGoesRoundABlackHole(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, owner, block, dropping := besideABlackHole(t)
	for i := range 300 {
		m.Routers[i%20].Fetch(block, 1)
		m.Run(50 * time.Millisecond)
	}
	*dropping = true
	m.Routers[1].Fetch(block, 1).From(owner, 2*time.Minute)
}

func TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, owner, block, dropping := besideABlackHole(t)
	*dropping = true
	m.Run(promised)
	m.Routers[1].Fetch(block, 1).From(owner, promised)
	if !owner.Node.Drops(0) || owner.Node.Drops(1) {
		t.Error("the owner does not know which friend drops")
	}
	*dropping = false
	sleep(m, 10*time.Minute)
	m.Must("the friend gets another chance", time.Minute, func() bool { return !owner.Node.Drops(0) })
}
