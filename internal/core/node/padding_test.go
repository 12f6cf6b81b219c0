package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

// An owner hangs from one friend, which provokes it and times what it sends next on that flow.
func TestAFriendCannotProvokeAnUnpaddedReaction(t *testing.T) {
	const unpadded = linkDelay + 5*time.Millisecond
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
			m, provoking := newMesh(t, 24, 1), false
			owner, friend := m.routers[0], m.routers[1]
			for _, r := range m.routers[2:] {
				r.friends = slices.DeleteFunc(r.friends, func(f int) bool { return f == owner.number })
			}
			owner.friends = []int{friend.number}

			var late time.Duration
			told, reactions := map[flow.Label]time.Duration{}, 0
			owner.adjust = func(c *node.Config) {
				c.Hiding = node.Policy{DoorShare: 1e-9, MinDoors: -1, SelfTest: -1}
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return &backlog{router: owner, delay: &late, Handler: sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool {
						switch {
						case !provoking:
						case f.Kind == flow.KindBranch:
							told[f.Parent^1], told[f.Label^1] = m.loop.Now(), m.loop.Now()
						case f.Kind == flow.KindData && f.Label%2 == 1, f.Kind == flow.KindClose && f.Label%2 == 1:
							if told[f.Label^1] = m.loop.Now(); provocation.garbles && f.Kind == flow.KindData {
								garble(f)
							}
						}
						return false
					}}}
				}
			}
			friend.adjust = func(c *node.Config) {
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
						// What comes sooner than a link's delay was already on its way.
						if at, ok := told[f.Label]; ok && friend.friends[p] == owner.number && m.loop.Now()-at >= linkDelay {
							delete(told, f.Label)
							if reactions++; m.loop.Now()-at < unpadded {
								t.Fatalf("a frame of kind %d came %v after the last to the owner", f.Kind, m.loop.Now()-at)
							}
						}
						return false
					}}
				}
			}
			m.start()
			block := owner.claim(2)
			m.run(30 * time.Second)
			provoking, late = true, provocation.late
			for i := range provocation.readers {
				m.routers[1+i%23].fetch(block, 1)
				m.run(100 * time.Millisecond)
			}
			if m.run(3 * time.Minute); reactions < 3 {
				t.Errorf("only %d reactions were timed", reactions)
			}
		})
	}
}

// A leg outlives the routes that its door had when it began. Padding to those
// would be a needless wait, or too short to hide anything.
func TestPaddingFollowsTheDoorsRadius(t *testing.T) {
	page := func(first, later time.Duration) time.Duration {
		m := newMesh(t, 24, 1)
		m.delay = first
		m.start()
		owner, reader := m.routers[0], m.routers[12]
		block := owner.claim(2)
		m.run(10 * time.Second)
		m.delay = later
		m.run(2 * time.Minute)
		return reader.fetch(block, 1).from(owner, 5*time.Second)
	}
	if stale, fresh := page(10*linkDelay, linkDelay), page(linkDelay, linkDelay); stale > fresh*3/2 {
		t.Errorf("a page takes %v after links grew quicker, and %v if they always were", stale, fresh)
	}
}
