package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

func (r *router) join(others ...*router) {
	for _, other := range others {
		r.friends, other.friends = append(r.friends, other.number), append(other.friends, r.number)
	}
}

// withOutsiders makes a mesh, and so many further routers that have no friend and no door yet.
func withOutsiders(t *testing.T, size, outsiders int, seed uint64) (*mesh, []*router) {
	m := newMesh(t, size+outsiders, seed)
	for i, r := range m.routers {
		r.friends, r.adjust = nil, func(c *node.Config) { c.Hiding = node.Policy{ForceDoor: i < size, DoorShare: 1e-9, MinDoors: -1} }
	}
	for i, r := range m.routers[:size] {
		r.join(m.routers[(i+1)%size], m.routers[(i+7)%size])
	}
	return m, m.routers[size:]
}

func (r *router) allowOnly(friends ...*router) {
	var ids []tunnel.PeerID
	for _, friend := range friends {
		ids = append(ids, tunnel.PeerID(slices.Index(r.friends, friend.number)))
	}
	r.node.SetFirstHops(ids)
	r.flush()
}

// hears has a router count the bytes of flows that come to it from another. It comes before the start.
func (r *router) hears(from *router) *int {
	bytes, before := new(int), r.adjust
	r.adjust = func(c *node.Config) {
		before(c)
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
				if r.friends[p] == from.number && f.Kind == flow.KindData {
					*bytes += len(f.Data)
				}
				return false
			}}
		}
	}
	return bytes
}

// slowFriend is an owner who allows ada and ben. Ben's line is so slow that he is a next hop to no door.
type slowFriend struct {
	*mesh
	owner, ada, ben *router
	barredHeard     *int // from the owner, by the friend who is not allowed
}

func newSlowFriend(t *testing.T, seed uint64, benKbit int) slowFriend {
	m, others := withOutsiders(t, 36, 3, seed)
	s := slowFriend{mesh: m, owner: others[0], ada: others[1], ben: others[2]}
	s.owner.join(s.ada, s.ben, m.routers[0])
	s.ada.join(m.routers[10], m.routers[12])
	s.ben.join(m.routers[3], m.routers[25])
	usual := s.ben.adjust
	s.ben.adjust = func(c *node.Config) { usual(c); c.UplinkKbit = benKbit }
	s.barredHeard = m.routers[0].hears(s.owner)
	for _, r := range m.routers {
		r.start()
	}
	s.owner.allowOnly(s.ada, s.ben)
	m.run(15 * time.Second)
	return s
}

// barredCarries reports whether most of a page leaves the owner by the friend who is not allowed.
func (s slowFriend) barredCarries(block claim.Address) bool {
	*s.barredHeard = 0
	s.routers[20].fetch(block, 200).from(s.owner, 15*time.Second)
	return *s.barredHeard > 100<<10
}

func TestASiteGoesOnByAnAllowedFriendWhoIsTheWayToNoDoor(t *testing.T) {
	for seed, benKbit := range []int{800, 600, 500} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSlowFriend(t, uint64(seed), benKbit)
			block := s.owner.claim(2)
			s.ada.kill()
			s.routers[20].fetch(block, 50).from(s.owner, 30*time.Second)
			if s.barredCarries(block) {
				t.Error("the site goes by a friend who is not allowed")
			}
		})
	}
}

func TestRoutesAreTheShortestAgainOnceNoGuardNeedsOtherwise(t *testing.T) {
	t.Parallel()
	s := newSlowFriend(t, 1, 800)
	block, door := s.owner.claim(2), s.routers[0].node.Door().Address()
	distance := func() int { return s.owner.node.Table().Route(door, nil).Metric }
	usual := distance()
	s.ada.kill()
	if s.run(11 * time.Minute); distance() <= usual || s.barredCarries(block) {
		t.Fatalf("while ben is needed, the distance is %d, and was %d", distance(), usual)
	}
	s.ada.start()
	if s.run(11 * time.Minute); distance() != usual || s.barredCarries(block) {
		t.Errorf("with ada back, the distance is %d, and was %d", distance(), usual)
	}
}

func TestInATriangleEitherFriendAloneCarriesASite(t *testing.T) {
	for seed := range uint64(6) {
		m := newMesh(t, 3, seed).start()
		owner := m.routers[0]
		block := owner.claim(2)
		for _, friend := range m.routers[1:] {
			owner.allowOnly(friend)
			m.routers[1].fetch(block, 50).from(owner, 30*time.Second)
			if slices.ContainsFunc(owner.node.Guards(), func(door claim.Address) bool { return slices.Contains(owner.node.Entries(), door) }) {
				t.Fatal("a door is both guard and entry")
			}
		}
	}
}

// detour is an owner who allows only ada. Her one other friend, far, is so slow that her best routes lead through the owner.
type detour struct {
	*mesh
	owner, ada, far *router
	barredHeard     *int
}

func newDetour(t *testing.T, seed uint64, farKbit int) detour {
	m, others := withOutsiders(t, 22, 3, seed)
	d := detour{mesh: m, owner: others[0], ada: others[1], far: others[2]}
	d.owner.join(d.ada, m.routers[0])
	d.far.join(d.ada, m.routers[3])
	usual := d.far.adjust
	d.far.adjust = func(c *node.Config) { usual(c); c.UplinkKbit = farKbit }
	d.ada.adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	d.barredHeard = m.routers[0].hears(d.owner)
	for _, r := range m.routers {
		r.start()
	}
	d.owner.allowOnly(d.ada)
	m.run(20 * time.Second)
	return d
}

// keepsToAda fetches a page from each of several places, and wants none to leave the owner by the other friend.
func (d detour) keepsToAda(block claim.Address) {
	d.t.Helper()
	*d.barredHeard = 0
	for _, reader := range d.routers[15:20] {
		reader.fetch(block, 100).from(d.owner, promised)
	}
	if *d.barredHeard > 50<<10 {
		d.t.Errorf("the friend who is not allowed got %d bytes", *d.barredHeard)
	}
}

func TestPagesDoNotComeBackFromAnAllowedFriendWhoseOtherWayIsSlow(t *testing.T) {
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			d := newDetour(t, uint64(legs), 1000)
			block := d.owner.claim(legs)
			d.keepsToAda(block)
			for range 22 { // past the time at which a handicap may end
				d.run(30 * time.Second)
				d.keepsToAda(block)
			}
		})
	}
}

func TestASiteIsDownWhileItsAllowedFriendHasNoOtherWay(t *testing.T) {
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			d := newDetour(t, uint64(legs), 20_000)
			block := d.owner.claim(legs)
			d.routers[17].fetch(block, 1).from(d.owner, promised)
			download := d.routers[17].fetch(block, 20_000)
			d.run(time.Second)
			d.far.kill()
			*d.barredHeard = 0
			page := d.routers[16].fetch(block, 200)
			if d.run(40 * time.Second); page.body.Len() > 0 || *d.barredHeard > 50<<10 {
				t.Errorf("a reader got %d bytes, and the friend who is not allowed %d", page.body.Len(), *d.barredHeard)
			}
			if d.owner.node.Block(block).Reachable || !d.owner.node.DeadEnd(0) {
				t.Error("the owner does not say so")
			}
			d.far.start()
			d.routers[16].fetch(block, 1).from(d.owner, promised)
			download.from(d.owner, 2*time.Minute)
		})
	}
}

func TestEveryLegStartsAtAFeasibleAllowedFriendAndLeavesALossyOne(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, others := withOutsiders(t, 20, 3, seed)
			owner, ada, ben := others[0], others[1], others[2]
			owner.join(ada, ben, m.routers[0])
			ada.join(m.routers[3], m.routers[4])
			ben.join(m.routers[11], m.routers[12])
			for _, friend := range []*router{ada, ben} {
				usual := friend.adjust
				friend.adjust = func(c *node.Config) {
					usual(c)
					c.UplinkKbit, c.Intercept = 2000, func(h tunnel.Handler) tunnel.Handler {
						return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
							if p == 0 && f.Kind == flow.KindOpen && owner.node.Table().Route(f.Address, nil).Rank.Beats(f.Rank) && m.loss == nil {
								t.Errorf("an open has the rank %v, which no forwarder would send", f.Rank)
							}
							return false
						}}
					}
				}
			}
			m.start()
			owner.allowOnly(ada, ben)
			m.run(15 * time.Second)
			holding := m.holding(m.secret(), 1, 1)
			block := holding.Claim.Address(network)
			owner.node.Hold(m.loop.Now(), holding)
			owner.flush()
			pagesArrive(m.routers[6], owner, block, 10)
			lossy := ada
			if owner.node.Link(1).SentBytes > owner.node.Link(0).SentBytes {
				lossy = ben
			}
			m.loss = map[[2]int]float64{{owner.number, lossy.number}: 0.75}
			pagesArrive(m.routers[6], owner, block, 20)
		})
	}
}

func TestASiteWithFewLegsIsDownWithAllItsAllowedFriends(t *testing.T) {
	for seed := range uint64(8) {
		m := newMesh(t, 6, seed).start() // so few doors that the owner's own may be a herald
		owner, ada := m.routers[0], m.routers[1]
		block := owner.claim(int(seed % 2))
		owner.allowOnly(ada)
		m.routers[3].fetch(block, 1).from(owner, promised)
		ada.kill()
		m.run(5 * time.Second)
		if page := m.routers[3].fetch(block, 1); m.until(promised, page.done) || owner.node.Block(block).Reachable {
			t.Errorf("seed %d: the site is still up", seed)
		}
		owner.allowOnly()
		m.routers[3].fetch(block, 1).from(owner, promised)
	}
}

func TestADownloadLeavesAFriendWhoIsNoLongerAllowed(t *testing.T) {
	s := newSlowFriend(t, 1, 20_000)
	s.owner.allowOnly(s.routers[0])
	s.run(15 * time.Second)
	download := s.routers[20].fetch(s.owner.claim(2), 10_000)
	s.run(time.Second)
	s.owner.allowOnly(s.ada, s.ben)
	*s.barredHeard = 0
	if download.from(s.owner, time.Minute); *s.barredHeard > 500<<10 {
		t.Errorf("that friend got %d more bytes", *s.barredHeard)
	}
}

func TestTwoFriendsWhoAllowOnlyEachOtherBothServe(t *testing.T) {
	for legs := 1; legs <= 2; legs++ {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			m, pair := withOutsiders(t, 22, 2, 1)
			pair[0].join(pair[1], m.routers[0], m.routers[3], m.routers[11], m.routers[16])
			pair[1].join(m.routers[8])
			heard := m.routers[8].hears(pair[1])
			for _, r := range m.routers {
				r.start()
			}
			pair[0].allowOnly(pair[1])
			pair[1].allowOnly(pair[0])
			m.run(promised)
			for _, owner := range pair {
				holding := m.holding(m.secret(), 1, legs)
				owner.node.Hold(m.loop.Now(), holding)
				owner.flush()
				*heard = 0
				m.routers[19].fetch(holding.Claim.Address(network), 100).from(owner, promised)
				if left := *heard > 100<<10; left != (owner == pair[0]) {
					t.Errorf("for router %d's page, the second one's other friend got %d bytes", owner.number, *heard)
				}
			}
		})
	}
}
