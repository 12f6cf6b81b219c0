package hide

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// toDoor has routes that end here if there is no friend, and otherwise lead to it.
type toDoor []route.Hop

func (r toDoor) Route(claim.Address, []route.Hop) route.Route {
	return route.Route{Local: len(r) == 0, Hops: r}
}
func (toDoor) Admits(route.Friend, claim.Address, route.Rank) bool { return true }
func (toDoor) Via(route.Friend, claim.Address) (route.Rank, bool)  { return route.Rank{}, false }

// street is a door with two friends, through which guests come.
type street struct {
	*Hider
	t       *testing.T
	friends [2]*flow.Switch
	names   uint64
}

func newStreet(t *testing.T) *street {
	h, _ := alone(nil)
	s := &street{Hider: h, t: t}
	config := flow.Config{
		Loop: h.Loop, Rand: rand.New(rand.NewPCG(1, 1)), Routes: toDoor{}, Accept: h.Accept,
		Wake: func(route.Friend) {}, Health: func(route.Friend) flow.Health { return flow.Health{} },
	}
	h.Flows = flow.New(config)
	config.Routes = toDoor{{}}
	for i := range s.friends {
		s.friends[i] = flow.New(config)
		s.friends[i].Up(0, true)
		h.Flows.Up(route.Friend(i), true)
	}
	return s
}

func (s *street) exchange() {
	buf := make([]byte, 1400)
	for range 3 {
		for i, friend := range s.friends {
			_ = s.Flows.Receive(route.Friend(i), buf[:friend.Fill(0, buf)])
			_ = friend.Receive(0, buf[:s.Flows.Fill(route.Friend(i), buf)])
		}
		s.pass(time.Second)
	}
}

func (s *street) name() (name id) {
	s.names++
	binary.BigEndian.PutUint64(name[:], s.names)
	return name
}

// visit brings a new guest by a friend, and has it put tethers for the door to guard.
func (s *street) visit(friend, tethers int) *guest {
	s.t.Helper()
	hello := legHello{Guest: s.name()}
	c, _ := channel.Dial(s.friends[friend].Open(s.door.address, flow.Options{}), s.Source, &s.door.origin.Claim, tagLeg, fixed.Append(nil, &hello))
	s.exchange()
	c.Next()
	sendPadded(c, &order{Op: opKeepalive})
	s.exchange()
	g := s.door.guests[hello.Guest]
	if g == nil {
		s.t.Fatal("the door takes no new guest")
	}
	for range tethers {
		g.put(&order{Tether: s.name(), Herald: claim.Address{1}})
	}
	return g
}

// flood puts more tethers than any door has room for, under many names.
func (s *street) flood(friend int, stay bool) {
	for range 32 {
		if g := s.visit(friend, 5000); !stay {
			g.leave()
		}
	}
}

func (s *street) mustKeep(who string, g *guest, tethers int) {
	s.t.Helper()
	if len(g.tethers) != tethers || s.door.guests[g.name] != g {
		s.t.Errorf("%s has %d of %d tethers", who, len(g.tethers), tethers)
	}
}

func TestAFloodOfTethersKeepsNoOwnerOut(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	present, away := s.visit(0, 1200), s.visit(0, 40)
	away.leave()
	s.visit(0, minRoom/seniorPart)
	elsewhere := s.visit(1, 1200)
	s.flood(0, true)
	s.mustKeep("a newcomer by the same friend", s.visit(0, 1200), 1200)
	s.mustKeep("an owner from before", present, 1200)
	s.mustKeep("an owner that is away", away, 40)
	s.mustKeep("a recent owner by another friend", elsewhere, 1200)
	s.pass(time.Second)
	if lines := len(s.awaiting[claim.Address{1}]); s.door.tethers > minRoom || lines != s.door.tethers {
		t.Errorf("the door keeps %d tethers and %d second legs", s.door.tethers, lines)
	}
}

func TestTethersOfStrangersThatHaveLeftGoFirst(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	s.visit(0, minRoom/seniorPart)
	recent := s.visit(0, 1200)
	s.flood(0, false)
	s.mustKeep("a recent owner", recent, 1200)
	s.mustKeep("a newcomer", s.visit(0, 1200), 1200)
}

func TestAFloodOfGuestsKeepsNoOwnerOut(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	before := s.visit(0, 4)
	for range maxRoom {
		end, _ := s.Flows.Pipe()
		(&visit{d: &s.door, hello: legHello{Guest: s.name()}, leg: leg{channel: &channel.Channel{End: end}}}).attach()
	}
	s.mustKeep("a newcomer", s.visit(0, 4), 4)
	s.mustKeep("an owner from before", before, 4)
	if guests := len(s.door.guests); guests > minRoom {
		t.Errorf("the door keeps %d guests", guests)
	}
}

func TestAHeraldKeepsAdvertisingWhenAnAbsentOwnersTetherMustGo(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	s.visit(0, minRoom/2)
	var o order
	fixed.Cut(put(s.Hider, func(*handOver) {}), &o)
	owner := s.visit(0, 0)
	owner.put(&o)
	owner.leave()
	s.visit(0, minRoom/2)
	s.visit(0, minRoom/2)
	if len(owner.tethers) != 0 {
		t.Fatal("the door was never full")
	}
	if s.pass(minDutyMemory - time.Hour); !s.Table.Originating(address) {
		t.Error("the route shows that the owner is away")
	}
}

func TestSecondLegsThatKeepFailingDoNotHoldUpGuests(t *testing.T) {
	h, _ := alone(nil)
	var lines []*line
	for i := range 1000 {
		lines = append(lines, h.newLine(h.door.address, false, []byte{byte(i), byte(i >> 8)}))
	}
	for range dialBurst + 1 {
		h.pass(3 * time.Second)
		for _, l := range lines {
			l.hangUp()
			h.Loop.Wake(&l.task)
		}
	}
	// A herald elsewhere would take none of this door's turns.
	h.door.greeting[0] = maxGreetings
	h.pass(50 * time.Millisecond)
	asked, served := h.now(), sched.Never
	turn := &sched.Task{}
	turn.Run = func() {
		if h.work.Pass(turn) {
			served = h.now()
		}
	}
	h.Loop.Wake(turn)
	if h.pass(time.Second); served-asked > 50*time.Millisecond {
		t.Errorf("a guest waits %v", served-asked)
	}
}

func TestManyDutiesAreWrittenLessOften(t *testing.T) {
	h, _ := alone(nil)
	for i := range 20 * dutiesPerSave {
		h.herald.duties[claim.Address{byte(i), byte(i >> 8)}] = &duty{expires: maxDutyMemory}
	}
	saves := 0
	h.Save = func([]byte) { saves++ }
	for i := range byte(30) {
		h.call(t, legHello{Guest: id{i}}, put(h, func(*handOver) {}))
	}
	if saves == 0 || saves > 3 {
		t.Errorf("%d writes in a minute", saves)
	}
}
