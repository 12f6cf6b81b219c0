package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// narrowMesh has routers that say they have 10 Mbit/s. It notes which routers have guarded a visit.
func narrowMesh(t *testing.T, narrow func(router int) bool) (m *nodemesh.Mesh, guarded map[int]bool) {
	t.Parallel()
	m, guarded = nodemesh.New(t, 32, 5), map[int]bool{}
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			if c.Hiding.ForceDoor, c.UplinkKbit = true, 50_000; narrow(r.Number) {
				c.UplinkKbit = 10_000
			}
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.GuardVisit {
					guarded[r.Number] = true
				}
			}
		}
	}
	return m.Start(), guarded
}

func TestOnlyAnOwnerWhoAsksForAWideLegIsGivenOneAndKeepsIt(t *testing.T) {
	long.Test(t)
	m, guarded := narrowMesh(t, func(router int) bool { return router%5 < 2 })
	var owners []*nodemesh.Router
	for _, owner := range m.Routers[:16] {
		h := m.Holding(m.Secret(), 1, 2)
		block, before := owner.Hold(h), owner.Node.Guards()[0]
		if !owner.Node.Block(block).NarrowLeg {
			continue
		}
		owners = append(owners, owner)
		if m.Run(5 * time.Second); owner.Node.Guards()[0] != before {
			t.Errorf("router %d has changed its guard unasked", owner.Number)
		}
		h.WideLeg = true
		owner.Hold(h)
		clear(guarded)
		nodemesh.PagesArrive(m.Routers[20], owner, block, 10)
		wide := owner.Node.Guards()[0]
		if owner.Node.Block(block).NarrowLeg || len(guarded) > 2 {
			t.Errorf("router %d still has a narrow leg, or %d doors have seen its visits", owner.Number, len(guarded))
		}
		owner.Kill()
		owner.Start()
		if m.Run(15 * time.Second); owner.Node.Guards()[0] != wide {
			t.Errorf("router %d has another guard after a restart", owner.Number)
		}
		if len(owners) == 3 {
			return
		}
	}
	t.Errorf("only %d legs were narrow", len(owners))
}

func TestASearchThatFindsNoWideLegEndsAndChangesNothing(t *testing.T) {
	long.Test(t)
	m, _ := narrowMesh(t, func(int) bool { return true })
	owner, h := m.Routers[0], m.Holding(m.Secret(), 1, 2)
	block, before := owner.Hold(h), owner.Node.Guards()
	h.WideLeg = true
	owner.Hold(h)
	nodemesh.PagesArrive(m.Routers[20], owner, block, 15)
	if m.Until(time.Minute, func() bool { return !slices.Equal(owner.Node.Guards(), before) }) {
		t.Errorf("it had the guards %v, and has %v", before, owner.Node.Guards())
	}
}
