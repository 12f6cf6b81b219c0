package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// An owner hangs from one friend, which provokes it and times what it sends next on that flow.
func TestAFriendCannotProvokeAnUnpaddedReaction(t *testing.T) {
	long.Test(t)
	const unpadded = nodemesh.LinkDelay + 5*time.Millisecond
	for name, provocation := range map[string]struct {
		late    time.Duration
		garbles bool
		readers int
	}{
		"late answers":    {late: 8 * time.Second, readers: 1},
		"garbled answers": {garbles: true},
		"many sessions":   {readers: 200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, provoking := nodemesh.New(t, 24, 1), false
			owner, friend := m.Routers[0], m.Routers[1]
			for _, r := range m.Routers[2:] {
				r.Friends = slices.DeleteFunc(r.Friends, func(f int) bool { return f == owner.Number })
			}
			owner.Friends = []int{friend.Number}

			var late time.Duration
			told, reactions := map[flow.Label]time.Duration{}, 0
			owner.Adjust = func(c *node.Config) {
				c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1, SelfTest: -1}
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return &backlog{router: owner, delay: &late, Handler: sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool {
						switch {
						case !provoking:
						case f.Kind == flow.KindBranch:
							told[f.Parent^1], told[f.Label^1] = m.Loop.Now(), m.Loop.Now()
						case f.Kind == flow.KindData && f.Label%2 == 1, f.Kind == flow.KindClose && f.Label%2 == 1:
							if told[f.Label^1] = m.Loop.Now(); provocation.garbles && f.Kind == flow.KindData {
								garble(f)
							}
						}
						return false
					}}}
				}
			}
			friend.Adjust = func(c *node.Config) {
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
						// What comes sooner than a link's delay was already on its way.
						if at, ok := told[f.Label]; ok && friend.Friends[p] == owner.Number && m.Loop.Now()-at >= nodemesh.LinkDelay {
							delete(told, f.Label)
							if reactions++; m.Loop.Now()-at < unpadded {
								t.Fatalf("a frame of kind %d came %v after the last to the owner", f.Kind, m.Loop.Now()-at)
							}
						}
						return false
					}}
				}
			}
			m.Start()
			block := owner.Claim(2)
			m.Run(30 * time.Second)
			provoking, late = true, provocation.late
			for i := range provocation.readers {
				m.Routers[1+i%23].Fetch(block, 1)
				m.Run(100 * time.Millisecond)
			}
			if m.Run(3 * time.Minute); reactions < 3 {
				t.Errorf("only %d reactions were timed", reactions)
			}
		})
	}
}

// A leg outlives the routes that its door had when it began. Padding to those
// would be a needless wait, or too short to hide anything.
func TestPaddingFollowsTheDoorsRadius(t *testing.T) {
	long.Test(t)
	page := func(first, later time.Duration) time.Duration {
		m := nodemesh.New(t, 24, 1)
		m.Delay = first
		m.Start()
		owner, reader := m.Routers[0], m.Routers[12]
		block := owner.Claim(2)
		m.Run(10 * time.Second)
		m.Delay = later
		m.Run(2 * time.Minute)
		return reader.Fetch(block, 1).From(owner, 5*time.Second)
	}
	if stale, fresh := page(10*nodemesh.LinkDelay, nodemesh.LinkDelay), page(nodemesh.LinkDelay, nodemesh.LinkDelay); stale > fresh*3/2 {
		t.Errorf("a page takes %v after links grew quicker, and %v if they always were", stale, fresh)
	}
}
