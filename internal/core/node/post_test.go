package node_test

import (
	"slices"
	"testing"
	"time"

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
