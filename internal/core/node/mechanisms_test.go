package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

func TestAnOfflineSiteLeavesAReaderItsEntryWhenTheMeshTurnsSlow(t *testing.T) {
	t.Parallel()
	m := newSlowMesh(t)
	m.routers[0].kill()
	m.run(promised)
	reader := m.routers[13]
	entry := reader.node.Entries()[0]
	m.delay = time.Second
	reader.fetch(m.blocks[0], 1)
	if m.until(time.Minute, func() bool { return reader.node.Entries()[0] != entry }) || reader.node.Counts().Controls == 0 {
		t.Errorf("the entry was passed over, or never tested: %+v", reader.node.Counts())
	}
}

// The friend that a leg came by might otherwise see which heralds its guest asks for.
func TestAnEntrySeldomSendsAHelloBackTheWayItCame(t *testing.T) {
	t.Parallel()
	returned := func(backtrack bool) (n int) {
		m := newMesh(t, 24, 1)
		var entry, came *router
		var heralds []claim.Address
		for _, r := range m.routers {
			r.adjust = func(c *node.Config) {
				c.Hiding.Backtrack = backtrack
				c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
					if d.Kind == door.EntryVisit && d.Friend >= 0 {
						entry, came = r, m.routers[r.friends[d.Friend]]
					}
				}
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
						if r == came && m.routers[r.friends[p]] == entry && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address) {
							n++
						}
						return false
					}}
				}
			}
		}
		owner := m.start().routers[0]
		block := owner.claim(2)
		heralds = owner.node.Block(block).Heralds
		for _, reader := range m.routers[1:] {
			reader.fetch(block, 1).from(owner, promised)
		}
		return n
	}
	if usually, control := returned(false), returned(true); 4*usually >= control {
		t.Errorf("%d hellos went back, and %d where that is allowed", usually, control)
	}
}

func TestALegThatWentTheLongWayRoundACutComesBackAfterIt(t *testing.T) {
	t.Parallel()
	const size, herald = 24, 4
	m, from := newMesh(t, size, 1), 0
	for i, r := range m.routers {
		r.friends, r.adjust = []int{(i + 1) % size, (i + size - 1) % size}, func(c *node.Config) {
			c.Hiding.ForceDoor = true
			c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address {
				return []claim.Address{m.routers[herald].node.Door().Address()}
			}
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.Heralded && i == herald {
					from = r.friends[d.Friend]
				}
			}
		}
	}
	m.start().routers[0].claim(1)
	m.cut[[2]int{1, 2}], m.cut[[2]int{2, 1}] = true, true
	m.must("the leg goes the long way", promised, func() bool { return from == herald+1 })
	clear(m.cut)
	m.must("the leg is back", time.Minute, func() bool { return from == herald-1 })
}
