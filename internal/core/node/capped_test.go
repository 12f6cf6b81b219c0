package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func reachCap(r *nodemesh.Router) {
	r.Node.SetTransit(r.Mesh.Loop.Now(), false)
	r.Flush()
}

// behindALeaf returns an owner whose first guard is the door of a friend who has no other, and who then joins a mesh.
func behindALeaf(t *testing.T, seed uint64) (m *nodemesh.Mesh, owner *nodemesh.Router) {
	m, others := withOutsiders(t, 20, 2, seed)
	owner, ada := others[0], others[1]
	ada.Adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	join(owner, ada)
	m.Start()
	for _, friend := range []*nodemesh.Router{m.Routers[0], m.Routers[7], m.Routers[15]} {
		join(owner, friend)
		owner.Befriend(len(owner.Friends) - 1)
		friend.Befriend(len(friend.Friends) - 1)
		friend.Flush()
	}
	owner.Flush()
	if m.Run(10 * time.Second); owner.Node.Guards()[0] != ada.Node.Door().Address() {
		t.Fatal("the first guard is not ada's door")
	}
	return m, owner
}

func TestACappedOwnerKeepsToTheLargerPartOfTheMesh(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		m, owner := behindALeaf(t, seed)
		key, first := claim.BlockKey(m.Secret()), owner.Node.Guards()[0]
		block := owner.Hold(m.Holding(key, 1, 2))
		reachCap(owner)
		owner.Node.Hold(m.Loop.Now(), m.Holding(key, 2, 2))
		owner.Flush()
		m.Must("the rekey is saved", 10*time.Second, func() bool { return owner.Node.Block(block).Saved })
		for range 20 {
			m.Routers[10].Fetch(block, 10).From(owner, 5*time.Second)
			m.Run(5 * time.Second)
		}
		owner.Node.SetTransit(m.Loop.Now(), true)
		owner.Flush()
		m.Must("the first guard is in use again", 30*time.Second, func() bool { return owner.Node.Guards()[0] == first })
	}
}

func TestASiteWithNoLegsOutlastsItsRoutersCap(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		m := nodemesh.New(t, 10, seed).Start()
		owner := m.Routers[0]
		block := owner.Claim(0)
		reachCap(owner)
		m.Routers[5].Fetch(block, 50).From(owner, 30*time.Second)
	}
}

func TestACappedOwnerServesTheLargerOfTwoLikeParts(t *testing.T) {
	long.Test(t)
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			m := nodemesh.New(t, 22, uint64(legs))
			owner, larger, lesser := m.Routers[21], m.Routers[:12], m.Routers[12:21]
			for _, r := range m.Routers {
				r.Friends = nil
			}
			for _, part := range [][]*nodemesh.Router{larger, lesser} {
				for i, r := range part {
					join(r, part[(i+1)%len(part)], part[(i+3)%len(part)])
				}
			}
			join(owner, lesser[0], larger[0])
			way := [2]int{owner.Number, larger[0].Number}
			m.Cut[way] = true // until its guards are drawn
			m.Start()
			m.Cut[way] = false
			m.Run(40 * time.Second)
			var blocks []claim.Address
			for range 24 {
				blocks = append(blocks, owner.Claim(legs))
			}
			reachCap(owner)
			var pages []*nodemesh.Fetch
			for _, block := range blocks {
				pages = append(pages, larger[7].Fetch(block, 1))
			}
			for _, page := range pages {
				if err := page.Late(); err != nil {
					t.Fatal(err)
				}
			}
			if m.Run(10 * time.Second); !owner.Node.Apart(0) || owner.Node.Apart(1) {
				t.Error("the owner does not say which friend it leaves out")
			}
		})
	}
}

func TestACappedRouterAsksNoWitnessThatItsEntryCannotReach(t *testing.T) {
	m := nodemesh.New(t, 4, 1)
	hub := m.Routers[0]
	for _, r := range m.Routers {
		r.Friends = []int{0}
	}
	hub.Friends = []int{1, 2, 3}
	for _, r := range m.Routers {
		r.Start()
	}
	reachCap(hub)
	m.Run(10 * time.Second)
	before := hub.Node.Counts().Probes
	m.Run(time.Minute)
	if probes := hub.Node.Counts().Probes - before; probes > 1 { // each round without an answer draws one
		t.Errorf("an idle router has probed its legs %d times in a minute", probes)
	}
}
