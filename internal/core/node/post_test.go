package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

func TestAFirstClaimIsSavedThoughBothFirstGuardsPassNoPostOn(t *testing.T) {
	m := newMesh(t, 24, 1)
	var mute []*router
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					return f.Kind == flow.KindOpen && slices.Contains(mute, m.routers[r.friends[p]])
				}}
			}
		}
	}
	owner, holding := m.start().routers[0], m.holding(m.secret(), 1, 2)
	mute = []*router{m.doorOwner(owner.node.Guards()[0]), m.doorOwner(owner.node.Guards()[1])}
	owner.node.Hold(m.loop.Now(), holding)
	owner.flush()
	m.must("the claim is saved", time.Minute, func() bool { return owner.node.Block(holding.Claim.Address(network)).Saved })
}

// withDroppingGuards returns an owner, and what makes all its guards lose some of the frames that they send.
func withDroppingGuards(t *testing.T, lost func(*flow.Frame) bool) (owner *router, drop func()) {
	var mute []*router
	m := watched(t, func(from *router, f *flow.Frame) bool { return lost(f) && slices.Contains(mute, from) })
	return m.routers[0], func() {
		for _, guard := range m.routers[0].node.Guards() {
			mute = append(mute, m.doorOwner(guard))
		}
	}
}

func opens(f *flow.Frame) bool { return f.Kind == flow.KindOpen }

// saves holds a new claim, and reports whether it is saved in time.
func (r *router) saves(limit time.Duration) bool {
	holding := r.m.holding(r.m.secret(), 1, 2)
	r.node.Hold(r.m.loop.Now(), holding)
	r.flush()
	return r.m.until(limit, func() bool { return r.node.Block(holding.Claim.Address(network)).Saved })
}

func TestAClaimIsSavedThoughNoGuardPassesAnythingOn(t *testing.T) {
	owner, drop := withDroppingGuards(t, opens)
	if drop(); !owner.saves(promised) {
		t.Error("the claim is not saved in time, with four friends up")
	}
}

// Whoever can keep a record from coming back must not be able to try one guard after another.
func TestLostPostsMoveNoGuardThatPassesItsControls(t *testing.T) {
	owner, drop := withDroppingGuards(t, posts)
	guards := owner.node.Guards()
	if drop(); owner.saves(5*time.Minute) || !slices.Equal(owner.node.Guards(), guards) {
		t.Errorf("the guards were %v, and are %v", guards, owner.node.Guards())
	}
}

func posts(f *flow.Frame) bool {
	const size = channel.HelloOverhead + claim.MaxRecordSize
	return size <= len(f.Data) && len(f.Data) <= size+4
}

func TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls(t *testing.T) {
	owner, drop := withDroppingGuards(t, opens)
	var block claim.Address
	for hasHerald := true; hasHerald; { // a guard needs no flow to be its own herald
		block = owner.claim(2)
		hasHerald = slices.ContainsFunc(owner.node.Block(block).Heralds, func(h claim.Address) bool { return slices.Contains(owner.node.Guards(), h) })
	}
	for range 20 { // until then, its own visits stay at home
		owner.m.routers[12].fetch(block, 1).from(owner, promised)
	}
	drop()
	owner.m.routers[12].fetch(block, 1).from(owner, promised)
	owner.fetch(block, 1).from(owner, promised)
}
