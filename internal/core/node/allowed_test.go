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
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func join(r *nodemesh.Router, others ...*nodemesh.Router) {
	for _, other := range others {
		r.Friends, other.Friends = append(r.Friends, other.Number), append(other.Friends, r.Number)
	}
}

// withOutsiders makes a mesh, and so many further routers that have no friend and no door yet.
func withOutsiders(t *testing.T, size, outsiders int, seed uint64) (*nodemesh.Mesh, []*nodemesh.Router) {
	m := nodemesh.New(t, size+outsiders, seed)
	for i, r := range m.Routers {
		r.Friends, r.Adjust = nil, func(c *node.Config) { c.Hiding = node.Policy{ForceDoor: i < size, DoorShare: 1e-9, MinDoors: -1} }
	}
	for i, r := range m.Routers[:size] {
		join(r, m.Routers[(i+1)%size], m.Routers[(i+7)%size])
	}
	return m, m.Routers[size:]
}

func allowOnly(r *nodemesh.Router, friends ...*nodemesh.Router) {
	var ids []tunnel.PeerID
	for _, friend := range friends {
		ids = append(ids, tunnel.PeerID(slices.Index(r.Friends, friend.Number)))
	}
	r.Node.SetFirstHops(ids)
	r.Flush()
}

// hears has a router count the bytes of flows that come to it from another. It comes before the start.
func hears(r *nodemesh.Router, from *nodemesh.Router) *int {
	bytes, before := new(int), r.Adjust
	r.Adjust = func(c *node.Config) {
		before(c)
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
				if r.Friends[p] == from.Number && f.Kind == flow.KindData {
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
	*nodemesh.Mesh
	owner, ada, ben *nodemesh.Router
	barredHeard     *int // from the owner, by the friend who is not allowed
}

func newSlowFriend(t *testing.T, seed uint64, benKbit int) slowFriend {
	m, others := withOutsiders(t, 36, 3, seed)
	s := slowFriend{Mesh: m, owner: others[0], ada: others[1], ben: others[2]}
	join(s.owner, s.ada, s.ben, m.Routers[0])
	join(s.ada, m.Routers[10], m.Routers[12])
	join(s.ben, m.Routers[3], m.Routers[25])
	usual := s.ben.Adjust
	s.ben.Adjust = func(c *node.Config) { usual(c); c.UplinkKbit = benKbit }
	s.barredHeard = hears(m.Routers[0], s.owner)
	for _, r := range m.Routers {
		r.Start()
	}
	allowOnly(s.owner, s.ada, s.ben)
	m.Run(15 * time.Second)
	return s
}

// barredCarries reports whether most of a page leaves the owner by the friend who is not allowed.
func (s slowFriend) barredCarries(block claim.Address) bool {
	*s.barredHeard = 0
	s.Routers[20].Fetch(block, 200).From(s.owner, 15*time.Second)
	return *s.barredHeard > 100<<10
}

func TestASiteGoesOnByAnAllowedFriendWhoIsTheWayToNoDoor(t *testing.T) {
	long.Test(t)
	for seed, benKbit := range []int{800, 600, 500} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSlowFriend(t, uint64(seed), benKbit)
			block := s.owner.Claim(2)
			s.ada.Kill()
			s.Routers[20].Fetch(block, 50).From(s.owner, 30*time.Second)
			if s.barredCarries(block) {
				t.Error("the site goes by a friend who is not allowed")
			}
		})
	}
}

func TestRoutesAreTheShortestAgainOnceNoGuardNeedsOtherwise(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newSlowFriend(t, 1, 800)
	block, door := s.owner.Claim(2), s.Routers[0].Node.Door().Address()
	distance := func() int { return s.owner.Node.Table().Route(door, nil).Metric }
	usual := distance()
	s.ada.Kill()
	if s.Run(11 * time.Minute); distance() <= usual || s.barredCarries(block) {
		t.Fatalf("while ben is needed, the distance is %d, and was %d", distance(), usual)
	}
	s.ada.Start()
	if s.Run(11 * time.Minute); distance() != usual || s.barredCarries(block) {
		t.Errorf("with ada back, the distance is %d, and was %d", distance(), usual)
	}
}

func TestInATriangleEitherFriendAloneCarriesASite(t *testing.T) {
	long.Test(t)
	for seed := range uint64(6) {
		m := nodemesh.New(t, 3, seed).Start()
		owner := m.Routers[0]
		block := owner.Claim(2)
		for _, friend := range m.Routers[1:] {
			allowOnly(owner, friend)
			m.Routers[1].Fetch(block, 50).From(owner, 30*time.Second)
			if slices.ContainsFunc(owner.Node.Guards(), func(door claim.Address) bool { return slices.Contains(owner.Node.Entries(), door) }) {
				t.Fatal("a door is both guard and entry")
			}
		}
	}
}

// detour is an owner who allows only ada. Her one other friend, far, is so slow that her best routes lead through the owner.
type detour struct {
	*nodemesh.Mesh
	owner, ada, far *nodemesh.Router
	barredHeard     *int
}

func newDetour(t *testing.T, seed uint64, farKbit int) detour {
	m, others := withOutsiders(t, 22, 3, seed)
	d := detour{Mesh: m, owner: others[0], ada: others[1], far: others[2]}
	join(d.owner, d.ada, m.Routers[0])
	join(d.far, d.ada, m.Routers[3])
	usual := d.far.Adjust
	d.far.Adjust = func(c *node.Config) { usual(c); c.UplinkKbit = farKbit }
	d.ada.Adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	d.barredHeard = hears(m.Routers[0], d.owner)
	for _, r := range m.Routers {
		r.Start()
	}
	allowOnly(d.owner, d.ada)
	m.Run(20 * time.Second)
	return d
}

// keepsToAda fetches a page from each of several places, and wants none to leave the owner by the other friend.
func (d detour) keepsToAda(block claim.Address) {
	d.T.Helper()
	*d.barredHeard = 0
	for _, reader := range d.Routers[15:20] {
		reader.Fetch(block, 100).From(d.owner, promised)
	}
	if *d.barredHeard > 50<<10 {
		d.T.Errorf("the friend who is not allowed got %d bytes", *d.barredHeard)
	}
}

func TestPagesDoNotComeBackFromAnAllowedFriendWhoseOtherWayIsSlow(t *testing.T) {
	long.Test(t)
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			d := newDetour(t, uint64(legs), 1000)
			block := d.owner.Claim(legs)
			d.keepsToAda(block)
			for range 22 { // past the time at which a handicap may end
				d.Run(30 * time.Second)
				d.keepsToAda(block)
			}
		})
	}
}

func TestASiteIsDownWhileItsAllowedFriendHasNoOtherWay(t *testing.T) {
	long.Test(t)
	for legs := range 3 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			d := newDetour(t, uint64(legs), 20_000)
			block := d.owner.Claim(legs)
			d.Routers[17].Fetch(block, 1).From(d.owner, promised)
			download := d.Routers[17].Fetch(block, 20_000)
			d.Run(time.Second)
			d.far.Kill()
			*d.barredHeard = 0
			page := d.Routers[16].Fetch(block, 200)
			if d.Run(40 * time.Second); page.Body.Len() > 0 || *d.barredHeard > 50<<10 {
				t.Errorf("a reader got %d bytes, and the friend who is not allowed %d", page.Body.Len(), *d.barredHeard)
			}
			if d.owner.Node.Block(block).Reachable || !d.owner.Node.DeadEnd(0) {
				t.Error("the owner does not say so")
			}
			d.far.Start()
			d.Routers[16].Fetch(block, 1).From(d.owner, promised)
			download.From(d.owner, 2*time.Minute)
		})
	}
}

func TestEveryLegStartsAtAFeasibleAllowedFriendAndLeavesALossyOne(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, others := withOutsiders(t, 20, 3, seed)
			owner, ada, ben := others[0], others[1], others[2]
			join(owner, ada, ben, m.Routers[0])
			join(ada, m.Routers[3], m.Routers[4])
			join(ben, m.Routers[11], m.Routers[12])
			for _, friend := range []*nodemesh.Router{ada, ben} {
				usual := friend.Adjust
				friend.Adjust = func(c *node.Config) {
					usual(c)
					c.UplinkKbit, c.Intercept = 2000, func(h tunnel.Handler) tunnel.Handler {
						return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
							if p == 0 && f.Kind == flow.KindOpen && owner.Node.Table().Route(f.Address, nil).Rank.Beats(f.Rank) && m.Loss == nil {
								t.Errorf("an open has the rank %v, which no forwarder would send", f.Rank)
							}
							return false
						}}
					}
				}
			}
			m.Start()
			allowOnly(owner, ada, ben)
			m.Run(15 * time.Second)
			holding := m.Holding(m.Secret(), 1, 1)
			block := holding.Claim.Address(nodemesh.Network)
			owner.Node.Hold(m.Loop.Now(), holding)
			owner.Flush()
			nodemesh.PagesArrive(m.Routers[6], owner, block, 10)
			lossy := ada
			if owner.Node.Link(1).SentBytes > owner.Node.Link(0).SentBytes {
				lossy = ben
			}
			m.Loss = map[[2]int]float64{{owner.Number, lossy.Number}: 0.75}
			nodemesh.PagesArrive(m.Routers[6], owner, block, 20)
		})
	}
}

func TestASiteWithFewLegsIsDownWithAllItsAllowedFriends(t *testing.T) {
	long.Test(t)
	for seed := range uint64(8) {
		m := nodemesh.New(t, 6, seed).Start() // so few doors that the owner's own may be a herald
		owner, ada := m.Routers[0], m.Routers[1]
		block := owner.Claim(int(seed % 2))
		allowOnly(owner, ada)
		m.Routers[3].Fetch(block, 1).From(owner, promised)
		ada.Kill()
		m.Run(5 * time.Second)
		if page := m.Routers[3].Fetch(block, 1); m.Until(promised, page.Done) || owner.Node.Block(block).Reachable {
			t.Errorf("seed %d: the site is still up", seed)
		}
		allowOnly(owner)
		m.Routers[3].Fetch(block, 1).From(owner, promised)
	}
}

func TestADownloadLeavesAFriendWhoIsNoLongerAllowed(t *testing.T) {
	long.Test(t)
	s := newSlowFriend(t, 1, 20_000)
	allowOnly(s.owner, s.Routers[0])
	s.Run(15 * time.Second)
	download := s.Routers[20].Fetch(s.owner.Claim(2), 10_000)
	s.Run(time.Second)
	allowOnly(s.owner, s.ada, s.ben)
	*s.barredHeard = 0
	if download.From(s.owner, time.Minute); *s.barredHeard > 500<<10 {
		t.Errorf("that friend got %d more bytes", *s.barredHeard)
	}
}

func TestTwoFriendsWhoAllowOnlyEachOtherBothServe(t *testing.T) {
	long.Test(t)
	for legs := 1; legs <= 2; legs++ {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			t.Parallel()
			m, pair := withOutsiders(t, 22, 2, 1)
			join(pair[0], pair[1], m.Routers[0], m.Routers[3], m.Routers[11], m.Routers[16])
			join(pair[1], m.Routers[8])
			heard := hears(m.Routers[8], pair[1])
			for _, r := range m.Routers {
				r.Start()
			}
			allowOnly(pair[0], pair[1])
			allowOnly(pair[1], pair[0])
			m.Run(promised)
			for _, owner := range pair {
				holding := m.Holding(m.Secret(), 1, legs)
				owner.Node.Hold(m.Loop.Now(), holding)
				owner.Flush()
				*heard = 0
				m.Routers[19].Fetch(holding.Claim.Address(nodemesh.Network), 100).From(owner, promised)
				if left := *heard > 100<<10; left != (owner == pair[0]) {
					t.Errorf("for router %d's page, the second one's other friend got %d bytes", owner.Number, *heard)
				}
			}
		})
	}
}

func TestAnOwnerThatRestartsAsItsUsualFirstHopDiesAnswersInTime(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSlowFriend(t, seed, 500)
			s.ben.ByteTime = 16 * time.Microsecond
			block := s.owner.Claim(2)
			s.owner.Kill()
			s.ada.Kill()
			s.Run(time.Duration(seed) * 3 * time.Second)
			s.owner.Start()
			allowOnly(s.owner, s.ada, s.ben)
			*s.barredHeard = 0
			s.Routers[20].Fetch(block, 50).From(s.owner, promised)
			if *s.barredHeard > 25<<10 {
				t.Errorf("the friend who is not allowed got %d bytes", *s.barredHeard)
			}
		})
	}
}
