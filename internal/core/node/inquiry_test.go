package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

// A change of metrics that a reader could bring about would name the owner.
func TestNoCrowdHasAFriendShunnedWhoseOwnWayOnIsSlow(t *testing.T) {
	t.Parallel()
	m, others := withOutsiders(t, 20, 5, 1)
	owner, friend, narrow, other, between := others[0], others[1], others[2], others[3], others[4]
	owner.join(friend, other)
	narrow.join(friend, m.routers[10])
	between.join(other, m.routers[0])
	between.delay = 100 * time.Millisecond
	block := m.start().routers[owner.number].claim(2)
	narrow.byteTime = 8 * time.Millisecond / 64 // kbit/s
	m.run(10 * time.Second)
	for i := range 100 {
		m.routers[i%20].fetch(block, 50)
	}
	if m.until(2*time.Minute, func() bool { return owner.node.Drops(0) }) {
		t.Errorf("the friend is shunned at %v", m.loop.Now())
	}
}

// besideABlackHole returns an owner whose first friend is the best way to every door, and swallows flows once told to.
func besideABlackHole(t *testing.T) (*mesh, *router, claim.Address, *bool) {
	m, others := withOutsiders(t, 20, 4, 1)
	owner, hole, good, between := others[0], others[1], others[2], others[3]
	dropping, before := false, hole.adjust
	hole.adjust = func(c *node.Config) {
		before(c)
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool { return dropping && starts(f) }}
		}
	}
	hole.join(m.routers[:20]...)
	owner.join(hole, good)
	between.join(good, m.routers[0])
	m.start()
	block := owner.claim(2)
	m.routers[10].fetch(block, 1).from(owner, promised)
	return m, owner, block, &dropping
}

// Its own sessions excuse a silence, and that must not add up for ever.
func TestABusyOwnerGoesRoundABlackHole(t *testing.T) {
	t.Parallel()
	m, owner, block, dropping := besideABlackHole(t)
	for i := range 300 {
		m.routers[i%20].fetch(block, 1)
		m.run(50 * time.Millisecond)
	}
	*dropping = true
	m.routers[1].fetch(block, 1).from(owner, 2*time.Minute)
}

func TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor(t *testing.T) {
	t.Parallel()
	m, owner, block, dropping := besideABlackHole(t)
	*dropping = true
	m.run(promised)
	m.routers[1].fetch(block, 1).from(owner, promised)
	if !owner.node.Drops(0) || owner.node.Drops(1) {
		t.Error("the owner does not know which friend drops")
	}
	*dropping = false
	m.sleep(10 * time.Minute)
	m.must("the friend gets another chance", time.Minute, func() bool { return !owner.node.Drops(0) })
}
