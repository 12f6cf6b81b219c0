package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
)

func (r *router) reachCap() {
	r.node.SetTransit(r.m.loop.Now(), false)
	r.flush()
}

// behindALeaf returns an owner whose first guard is the door of a friend who has no other, and who then joins a mesh.
func behindALeaf(t *testing.T, seed uint64) (m *mesh, owner *router) {
	m, others := withOutsiders(t, 20, 2, seed)
	owner, ada := others[0], others[1]
	ada.adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	owner.join(ada)
	m.start()
	for _, friend := range []*router{m.routers[0], m.routers[7], m.routers[15]} {
		owner.join(friend)
		owner.befriend(len(owner.friends) - 1)
		friend.befriend(len(friend.friends) - 1)
		friend.flush()
	}
	owner.flush()
	if m.run(10 * time.Second); owner.node.Guards()[0] != ada.node.Door().Address() {
		t.Fatal("the first guard is not ada's door")
	}
	return m, owner
}

func TestACappedOwnerKeepsToTheLargerPartOfTheMesh(t *testing.T) {
	for seed := range uint64(3) {
		m, owner := behindALeaf(t, seed)
		key, first := claim.BlockKey(m.secret()), owner.node.Guards()[0]
		block := owner.hold(m.holding(key, 1, 2))
		owner.reachCap()
		owner.node.Hold(m.loop.Now(), m.holding(key, 2, 2))
		owner.flush()
		m.must("the rekey is saved", 10*time.Second, func() bool { return owner.node.Block(block).Saved })
		for range 20 {
			m.routers[10].fetch(block, 10).from(owner, 5*time.Second)
			m.run(5 * time.Second)
		}
		owner.node.SetTransit(m.loop.Now(), true)
		owner.flush()
		m.must("the first guard is in use again", 30*time.Second, func() bool { return owner.node.Guards()[0] == first })
	}
}

func TestASiteWithNoLegsOutlastsItsRoutersCap(t *testing.T) {
	for seed := range uint64(3) {
		m := newMesh(t, 10, seed).start()
		owner := m.routers[0]
		block := owner.claim(0)
		owner.reachCap()
		m.routers[5].fetch(block, 50).from(owner, 30*time.Second)
	}
}

func TestACappedOwnerServesTheLargerOfTwoLikeParts(t *testing.T) {
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 22, uint64(legs))
			owner, larger, lesser := m.routers[21], m.routers[:12], m.routers[12:21]
			for _, r := range m.routers {
				r.friends = nil
			}
			for _, part := range [][]*router{larger, lesser} {
				for i, r := range part {
					r.join(part[(i+1)%len(part)], part[(i+3)%len(part)])
				}
			}
			owner.join(lesser[0], larger[0])
			way := [2]int{owner.number, larger[0].number}
			m.cut[way] = true // until its guards are drawn
			m.start()
			m.cut[way] = false
			m.run(40 * time.Second)
			var blocks []claim.Address
			for range 24 {
				blocks = append(blocks, owner.claim(legs))
			}
			owner.reachCap()
			var pages []*fetch
			for _, block := range blocks {
				pages = append(pages, larger[7].fetch(block, 1))
			}
			for _, page := range pages {
				if err := page.late(); err != nil {
					t.Fatal(err)
				}
			}
			if m.run(10 * time.Second); !owner.node.Apart(0) || owner.node.Apart(1) {
				t.Error("the owner does not say which friend it leaves out")
			}
		})
	}
}
