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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAnOfflineSiteLeavesAReaderItsEntryWhenTheMeshTurnsSlow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := newSlowMesh(t)
	m.Routers[0].Kill()
	m.Run(promised)
	reader := m.Routers[13]
	entry := reader.Node.Entries()[0]
	m.delay = time.Second
	reader.Fetch(m.blocks[0], 1)
	if m.Until(time.Minute, func() bool { return reader.Node.Entries()[0] != entry }) || reader.Node.Counts().Controls == 0 {
		t.Errorf("the entry was passed over, or never tested: %+v", reader.Node.Counts())
	}
}

// The friend that a leg came by might otherwise see which heralds its guest asks for.
func TestAnEntrySeldomSendsAHelloBackTheWayItCame(t *testing.T) {
	long.Test(t)
	t.Parallel()
	returned := func(backtrack bool) (n int) {
		m := nodemesh.New(t, 24, 1)
		var entry, came *nodemesh.Router
		var heralds []claim.Address
		for _, r := range m.Routers {
			r.Adjust = func(c *node.Config) {
				c.Hiding.Backtrack = backtrack
				c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
					if d.Kind == door.EntryVisit && d.Friend >= 0 {
						entry, came = r, m.Routers[r.Friends[d.Friend]]
					}
				}
				c.Intercept = func(h tunnel.Handler) tunnel.Handler {
					return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
						if r == came && m.Routers[r.Friends[p]] == entry && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address) {
							n++
						}
						return false
					}}
				}
			}
		}
		owner := m.Start().Routers[0]
		block := owner.Claim(2)
		heralds = owner.Node.Block(block).Heralds
		for _, reader := range m.Routers[1:] {
			reader.Fetch(block, 1).From(owner, promised)
		}
		return n
	}
	if usually, control := returned(false), returned(true); 4*usually >= control {
		t.Errorf("%d hellos went back, and %d where that is allowed", usually, control)
	}
}

func TestALegThatWentTheLongWayRoundACutComesBackAfterIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const size, herald = 24, 4
	m, from := nodemesh.New(t, size, 1), 0
	for i, r := range m.Routers {
		r.Friends, r.Adjust = []int{(i + 1) % size, (i + size - 1) % size}, func(c *node.Config) {
			c.Hiding.ForceDoor = true
			c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address {
				return []claim.Address{m.Routers[herald].Node.Door().Address()}
			}
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.Heralded && i == herald {
					from = r.Friends[d.Friend]
				}
			}
		}
	}
	m.Start().Routers[0].Claim(1)
	m.Cut[[2]int{1, 2}], m.Cut[[2]int{2, 1}] = true, true
	m.Must("the leg goes the long way", promised, func() bool { return from == herald+1 })
	clear(m.Cut)
	m.Must("the leg is back", time.Minute, func() bool { return from == herald-1 })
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
func luredMesh(t *testing.T, honestGoesOnTo int, adjust func(m *nodemesh.Mesh, number int, p *node.Policy)) (m *nodemesh.Mesh, dropping *bool) {
	m, dropping = nodemesh.New(t, beyond+1, 1), new(bool)
	links := [][2]int{{0, lurer}, {lurer, lured}, {lured, honest}, {honest, honestGoesOnTo}, {beyond, 0}}
	for i, r := range m.Routers {
		if i < luredRing {
			links = append(links, [2]int{i, (i + 1) % luredRing})
		}
		r.Friends, r.Adjust = nil, func(c *node.Config) {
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
		a, b := m.Routers[l[0]], m.Routers[l[1]]
		a.Friends, b.Friends = append(a.Friends, b.Number), append(b.Friends, a.Number)
	}
	return m.Start(), dropping
}

func TestAReaderDrawsAnEntryBehindAFriendThatIsTheBestWayToNone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, dropping := luredMesh(t, 0, func(*nodemesh.Mesh, int, *node.Policy) {})
	owner := m.Routers[3]
	block := owner.Claim(0)
	*dropping = true
	m.Routers[lured].Fetch(block, 1).From(owner, promised)
}

func TestAnEntryWhoseOnlyFeasibleFriendSwallowsHellosTriesAnother(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, dropping := luredMesh(t, beyond, func(_ *nodemesh.Mesh, number int, p *node.Policy) { p.NoEntry = number == lured })
	owner := m.Routers[3]
	block := owner.Claim(0)
	*dropping = true
	m.Routers[lured].Fetch(block, 1).From(owner, promised)
}

func TestAGuardWhoseOnlyFeasibleFriendSwallowsItsLegsTriesAnother(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, dropping := luredMesh(t, beyond, func(m *nodemesh.Mesh, number int, p *node.Policy) {
		switch number {
		case lured:
			p.ForceDoor = true
		case honest:
			p.FirstGuard, p.SelfTest = m.Routers[lured].Node.Door().Address(), -1
			p.Draw = func(claim.Address, []claim.Address) []claim.Address {
				return []claim.Address{m.Routers[3].Node.Door().Address()}
			}
		}
	})
	owner := m.Routers[honest]
	block := owner.Claim(2)
	*dropping = true
	m.Routers[6].Fetch(block, 1).From(owner, promised)
}
