package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

func TestRoutesLeaveAStallingLinkAsSoonAsASteadyOne(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1).start()
	r, friend := m.routers[0], m.routers[0].friends[0]
	door := m.routers[friend].node.Door().Address()
	used := func() bool {
		return slices.ContainsFunc(r.node.Table().Route(door, nil).Hops, func(h route.Hop) bool { return h.Friend == 0 })
	}
	cut := func(cut bool) { m.cut[[2]int{0, friend}], m.cut[[2]int{friend, 0}] = cut, cut }
	for stall := range 3 {
		m.must("a route by the link", 10*time.Second, used)
		m.run(10 * time.Second)
		cut(true)
		m.must("no route by the link", 1100*time.Millisecond, func() bool { return !used() })
		m.run(2 * time.Second)
		if up := r.node.Tunnels().Info(m.loop.Now(), tunnel.PeerID(0)).Up; up != (stall > 0) {
			t.Fatalf("in stall %d the tunnel is up: %v", stall, up)
		}
		cut(false)
	}
}

func TestARouterWhoseTunnelsAllStallDoesNotAnswerItsOwnMember(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	for stall := range 3 {
		m.run(10 * time.Second)
		m.split(1, true)
		m.run(1100 * time.Millisecond)
		page := owner.fetch(block, 1)
		if m.run(2 * time.Second); owner.requests > stall {
			t.Fatalf("it answered in stall %d", stall)
		}
		m.split(1, false)
		page.from(owner, promised)
	}
}
