package node_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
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
	m := newMesh(t, 24, 1).start()
	owner, holding := m.routers[0], m.holding(m.secret(), 1, 2)
	guards := owner.node.Guards()
	holding.Claim[len(holding.Claim)-2]++ // in its signature, so every door drops the record
	owner.node.Hold(m.loop.Now(), holding)
	owner.flush()
	m.run(5 * time.Minute)
	if owner.node.Block(holding.Claim.Address(network)).Saved || owner.node.Counts().Controls < 5 || !slices.Equal(owner.node.Guards(), guards) {
		t.Errorf("the guards were %v, and after %d controls are %v", guards, owner.node.Counts().Controls, owner.node.Guards())
	}
}

// posts knows a post by all that a guard can see of it, which is its length.
func posts(f *flow.Frame) bool {
	return len(f.Data) > 2 && int(binary.BigEndian.Uint16(f.Data)) == 2*channel.HelloOverhead+binary.Size(leg.Knock{})+leg.ControlUnit
}

func TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls(t *testing.T) {
	owner, drop := withDroppingGuards(t, opens)
	block := owner.claimApart(nil)
	for range 20 { // until then, its own visits stay at home
		owner.m.routers[12].fetch(block, 1).from(owner, promised)
	}
	drop()
	owner.m.routers[12].fetch(block, 1).from(owner, promised)
	owner.fetch(block, 1).from(owner, promised)
}

func TestAClaimIsSavedThoughEveryGuardDropsPostsAndNothingElse(t *testing.T) {
	owner, drop := withDroppingGuards(t, posts)
	drop()
	if !owner.saves(2 * time.Minute) {
		t.Error("the claim is not saved after two minutes, with four friends up")
	}
	if owner.node.Counts().Controls == 0 {
		t.Error("no post was dropped")
	}
}
