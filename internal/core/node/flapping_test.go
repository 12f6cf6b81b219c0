package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func sentBy(r *nodemesh.Router) (bytes uint64) {
	for id := range r.Friends {
		bytes += r.Node.Tunnels().Info(r.Mesh.Loop.Now(), tunnel.PeerID(id)).SentBytes
	}
	return bytes
}

func TestPagesKeepAwayFromARouterThatFlaps(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := nodemesh.New(t, 24, seed)
			// Its links are the shortest, and it has no door, to which flows would have to go.
			flapper := m.Routers[6]
			for _, r := range m.Routers {
				if r != flapper {
					r.Delay = 10 * time.Millisecond
				}
			}
			flapper.Adjust = func(c *node.Config) { c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1} }
			m.Start()
			owner := m.Routers[0]
			block := owner.Claim(2)
			const kib = 500
			carried := func() (pages uint64) {
				before := sentBy(flapper)
				for _, reader := range m.Routers[8:16] {
					reader.Fetch(block, kib).From(owner, promised)
				}
				return (sentBy(flapper) - before) / (kib << 10)
			}
			if carried() == 0 {
				t.Fatal("no page passes the router while it is steady")
			}
			for range 2 {
				for _, cut := range []bool{true, false} {
					for _, f := range flapper.Friends {
						m.Cut[[2]int{flapper.Number, f}], m.Cut[[2]int{f, flapper.Number}] = cut, cut
					}
					m.Run(7 * time.Second)
				}
			}
			if pages := carried(); pages > 0 {
				t.Errorf("after its second outage it has carried %d pages", pages)
			}
		})
	}
}

func TestAnOwnersOnlyPermittedFriendCarriesItsSiteThoughThatLinkFlaps(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, bar := range map[string]func(owner, trusted *nodemesh.Router){
		"not allowed": func(owner, trusted *nodemesh.Router) { allowOnly(owner, trusted) },
		"unconfirmed": func(owner, _ *nodemesh.Router) { owner.Node.SetUnconfirmed([]tunnel.PeerID{1, 2}) },
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				m := nodemesh.New(t, 7, seed)
				for _, r := range m.Routers {
					r.Friends = nil
				}
				for i := range 6 {
					join(m.Routers[i], m.Routers[(i+1)%6], m.Routers[(i+2)%6])
				}
				owner, trusted := m.Routers[6], m.Routers[0]
				join(owner, trusted, m.Routers[2], m.Routers[4])
				for _, r := range m.Routers {
					r.Start()
				}
				bar(owner, trusted)
				m.Run(15 * time.Second)
				block := owner.Claim(2)
				for outage := range 10 {
					m.Run(10 * time.Second)
					cut := func(is bool) {
						m.Cut[[2]int{owner.Number, trusted.Number}], m.Cut[[2]int{trusted.Number, owner.Number}] = is, is
					}
					cut(true)
					m.Run(3 * time.Second)
					if cut(false); outage >= 5 {
						m.Routers[3].Fetch(block, 5).From(owner, promised)
					}
				}
			})
		}
	}
}
