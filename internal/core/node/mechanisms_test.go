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

// The routers that luredMesh hangs from its ring of doors.
const (
	lurer = luredRing + iota
	lured
	honest
	beyond
	luredRing = 12
)

// luredMesh has a router whose best way to every door is a friend that swallows flows once told to.
// Its honest friend has a narrow line, and a link to the ring or else only to the router beyond.
func luredMesh(t *testing.T, honestGoesOnTo int, adjust func(m *mesh, number int, p *node.Policy)) (m *mesh, dropping *bool) {
	m, dropping = newMesh(t, beyond+1, 1), new(bool)
	links := [][2]int{{0, lurer}, {lurer, lured}, {lured, honest}, {honest, honestGoesOnTo}, {beyond, 0}}
	for i, r := range m.routers {
		if i < luredRing {
			links = append(links, [2]int{i, (i + 1) % luredRing})
		}
		r.friends, r.adjust = nil, func(c *node.Config) {
			c.Hiding = node.Policy{ForceDoor: 0 < i && i < luredRing, DoorShare: 1e-9, MinDoors: -1}
			if adjust(m, i, &c.Hiding); i == honest {
				c.UplinkKbit = 10_000
			}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool { return i == lurer && *dropping && starts(f) }}
			}
		}
	}
	for _, l := range links {
		a, b := m.routers[l[0]], m.routers[l[1]]
		a.friends, b.friends = append(a.friends, b.number), append(b.friends, a.number)
	}
	return m.start(), dropping
}

func TestAReaderDrawsAnEntryBehindAFriendThatIsTheBestWayToNone(t *testing.T) {
	t.Parallel()
	m, dropping := luredMesh(t, 0, func(*mesh, int, *node.Policy) {})
	owner := m.routers[3]
	block := owner.claim(0)
	*dropping = true
	m.routers[lured].fetch(block, 1).from(owner, promised)
}

func TestAnEntryWhoseOnlyFeasibleFriendSwallowsHellosTriesAnother(t *testing.T) {
	t.Parallel()
	m, dropping := luredMesh(t, beyond, func(_ *mesh, number int, p *node.Policy) { p.NoEntry = number == lured })
	owner := m.routers[3]
	block := owner.claim(0)
	*dropping = true
	m.routers[lured].fetch(block, 1).from(owner, promised)
}

func TestAGuardWhoseOnlyFeasibleFriendSwallowsItsLegsTriesAnother(t *testing.T) {
	t.Parallel()
	m, dropping := luredMesh(t, beyond, func(m *mesh, number int, p *node.Policy) {
		switch number {
		case lured:
			p.ForceDoor = true
		case honest:
			p.FirstGuard, p.SelfTest = m.routers[lured].node.Door().Address(), -1
			p.Draw = func(claim.Address, []claim.Address) []claim.Address {
				return []claim.Address{m.routers[3].node.Door().Address()}
			}
		}
	})
	owner := m.routers[honest]
	block := owner.claim(2)
	*dropping = true
	m.routers[6].fetch(block, 1).from(owner, promised)
}
