package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestRoutesLeaveAStallingLinkAsSoonAsASteadyOne(t *testing.T) {
	t.Parallel()
	m := nodemesh.New(t, 8, 1).Start()
	r, friend := m.Routers[0], m.Routers[0].Friends[0]
	door := m.Routers[friend].Node.Door().Address()
	used := func() bool { return r.Node.Table().Offers(0, door) }
	nextHop := func() bool {
		return slices.ContainsFunc(r.Node.Table().Route(door, nil).Hops, func(h route.Hop) bool { return h.Friend == 0 })
	}
	cut := func(cut bool) { m.Cut[[2]int{0, friend}], m.Cut[[2]int{friend, 0}] = cut, cut }
	for stall := range 3 {
		// After two stalls the link is no next hop while another will do, but its route may still be used.
		m.Must("a route by the link", 10*time.Second, func() bool { return used() && (nextHop() || stall >= 2) })
		m.Run(10 * time.Second)
		cut(true)
		m.Must("no route by the link", 1100*time.Millisecond, func() bool { return !used() })
		m.Run(2 * time.Second)
		if up := r.Node.Tunnels().Info(m.Loop.Now(), tunnel.PeerID(0)).Up; up != (stall > 0) {
			t.Fatalf("in stall %d the tunnel is up: %v", stall, up)
		}
		cut(false)
	}
}

func TestARouterWhoseTunnelsAllStallDoesNotAnswerItsOwnMember(t *testing.T) {
	t.Parallel()
	m := nodemesh.New(t, 8, 1).Start()
	owner := m.Routers[0]
	block := owner.Claim(2)
	for stall := range 3 {
		m.Run(10 * time.Second)
		m.Split(1, true)
		m.Run(1100 * time.Millisecond)
		page := owner.Fetch(block, 1)
		if m.Run(2 * time.Second); owner.Requests > stall {
			t.Fatalf("it answered in stall %d", stall)
		}
		m.Split(1, false)
		page.From(owner, promised)
	}
}
