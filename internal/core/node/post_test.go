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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAFirstClaimIsSavedThoughBothFirstGuardsPassNoPostOn(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 24, 1)
	var mute []*nodemesh.Router
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					return f.Kind == flow.KindOpen && slices.Contains(mute, m.Routers[r.Friends[p]])
				}}
			}
		}
	}
	owner, holding := m.Start().Routers[0], m.Holding(m.Secret(), 1, 2)
	mute = []*nodemesh.Router{m.DoorOwner(owner.Node.Guards()[0]), m.DoorOwner(owner.Node.Guards()[1])}
	owner.Node.Hold(m.Loop.Now(), holding)
	owner.Flush()
	m.Must("the claim is saved", time.Minute, func() bool { return owner.Node.Block(holding.Claim.Address(nodemesh.Network)).Saved })
}

// withDroppingGuards returns an owner, and what makes all its guards lose some of the frames that they send.
func withDroppingGuards(t *testing.T, lost func(*flow.Frame) bool) (owner *nodemesh.Router, drop func()) {
	var mute []*nodemesh.Router
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool { return lost(f) && slices.Contains(mute, from) })
	return m.Routers[0], func() {
		for _, guard := range m.Routers[0].Node.Guards() {
			mute = append(mute, m.DoorOwner(guard))
		}
	}
}

func opens(f *flow.Frame) bool { return f.Kind == flow.KindOpen }

// saves holds a new claim, and reports whether it is saved in time.
func saves(r *nodemesh.Router, limit time.Duration) bool {
	holding := r.Mesh.Holding(r.Mesh.Secret(), 1, 2)
	r.Node.Hold(r.Mesh.Loop.Now(), holding)
	r.Flush()
	return r.Mesh.Until(limit, func() bool { return r.Node.Block(holding.Claim.Address(nodemesh.Network)).Saved })
}

func TestAClaimIsSavedThoughNoGuardPassesAnythingOn(t *testing.T) {
	long.Test(t)
	owner, drop := withDroppingGuards(t, opens)
	if drop(); !saves(owner, promised) {
		t.Error("the claim is not saved in time, with four friends up")
	}
}

// Whoever can keep a record from coming back must not be able to try one guard after another.
func TestLostPostsMoveNoGuardThatPassesItsControls(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 24, 1).Start()
	owner, holding := m.Routers[0], m.Holding(m.Secret(), 1, 2)
	guards := owner.Node.Guards()
	holding.Claim[len(holding.Claim)-2]++ // in its signature, so every door drops the record
	owner.Node.Hold(m.Loop.Now(), holding)
	owner.Flush()
	m.Run(5 * time.Minute)
	if owner.Node.Block(holding.Claim.Address(nodemesh.Network)).Saved || owner.Node.Counts().Controls < 5 || !slices.Equal(owner.Node.Guards(), guards) {
		t.Errorf("the guards were %v, and after %d controls are %v", guards, owner.Node.Counts().Controls, owner.Node.Guards())
	}
}

// posts knows a post by all that a guard can see of it, which is its length.
func posts(f *flow.Frame) bool {
	return len(f.Data) > 2 && int(binary.BigEndian.Uint16(f.Data)) == 2*channel.HelloOverhead+binary.Size(leg.Knock{})+leg.ControlUnit
}

func TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls(t *testing.T) {
	long.Test(t)
	owner, drop := withDroppingGuards(t, opens)
	block := claimApart(owner, nil)
	for range 20 { // until then, its own visits stay at home
		owner.Mesh.Routers[12].Fetch(block, 1).From(owner, promised)
	}
	drop()
	owner.Mesh.Routers[12].Fetch(block, 1).From(owner, promised)
	owner.Fetch(block, 1).From(owner, promised)
}

func TestAClaimIsSavedThoughEveryGuardDropsPostsAndNothingElse(t *testing.T) {
	long.Test(t)
	owner, drop := withDroppingGuards(t, posts)
	drop()
	if !saves(owner, 2*time.Minute) {
		t.Error("the claim is not saved after two minutes, with four friends up")
	}
	if owner.Node.Counts().Controls == 0 {
		t.Error("no post was dropped")
	}
}
