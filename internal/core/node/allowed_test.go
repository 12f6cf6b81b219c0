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
