// Package solo is a mesh for unit tests of the parts that stand on legs. It has
// no links: every door is originated by one table, so flows arrive at once.
package solo

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/doorset"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

// Network is the network of every Mesh.
var Network = claim.NetworkNamed("test")

// Mesh is what all its routers share.
type Mesh struct {
	testing.TB
	Loop   *sched.Loop
	Source *rand.ChaCha8
	Table  *route.Table
	Flows  *flow.Switch
	Census *census.Census

	doors map[claim.Address]func(*flow.End)
	keys  map[claim.Address]channel.Key // of stubs
}

// New returns a mesh with no doors.
func New(t testing.TB) *Mesh {
	m := &Mesh{TB: t, Loop: new(sched.Loop), Source: rand.NewChaCha8([32]byte{}), doors: map[claim.Address]func(*flow.End){}, keys: map[claim.Address]channel.Key{}}
	m.Table = route.New(route.Config{Network: Network, Rand: m.Source, Changed: func(claim.Address) {}})
	m.Flows = flow.New(flow.Config{Loop: m.Loop, Routes: m.Table, Accept: func(door claim.Address, end *flow.End) { m.doors[door](end) }})
	m.Census = census.New(m.Loop, m.Table, m.Source, func() {})
	return m
}

// Pass lets time go by.
func (m *Mesh) Pass(d time.Duration) { virtual.Pass(m.Loop, d) }

// Until reports whether done comes to hold within limit.
func (m *Mesh) Until(limit time.Duration, done func() bool) bool {
	return virtual.Until(m.Loop, limit, done)
}

// Settle has the census take in the doors that have been opened or withdrawn.
func (m *Mesh) Settle() {
	m.Table.Tick(m.Loop.Now())
	m.Census.Review(true)
	m.Pass(2 * time.Second)
	m.Census.Review(true)
}

// Dialer returns that of a router with no door.
func (m *Mesh) Dialer() *leg.Dialer {
	return leg.NewDialer(leg.DialerConfig{Loop: m.Loop, Source: m.Source, Table: m.Table, Flows: m.Flows})
}

// Open originates a door, and returns its router's dialer.
func (m *Mesh) Open(origin claim.Origin, accept func(*flow.End)) *leg.Dialer {
	if err := m.Table.Originate(m.Loop.Now(), origin); err != nil {
		m.Fatal(err)
	}
	d := m.Dialer()
	d.Self, d.SelfClaim, d.Accept = origin.Claim.Address(Network), origin.Claim, accept
	m.doors[d.Self] = accept
	return d
}

// DoorSets returns those of a router whose guards and entries are the given doors.
func (m *Mesh) DoorSets(d *leg.Dialer, visit func(*flow.End, *leg.Leg, []byte), guards, entries []*Stub) *doorset.Sets {
	config := func(role leg.Role, doors []*Stub) (c doorset.Config) {
		c.Options = leg.Options{Role: role, Keepalive: time.Minute, Visit: visit}
		for _, door := range doors {
			c.Choices = append(c.Choices, doorset.Choice{Door: door.Address, Via: leg.Anyone, Pool: len(m.doors)})
		}
		return c
	}
	sets := doorset.New(d, m.Census, [32]byte{}, config(leg.Guard, guards), config(leg.Entry, entries), func() {})
	sets.OnUsable = func() {}
	return sets
}

// Stub is a door that takes guests, and only notes what they ask of it.
type Stub struct {
	Address claim.Address
	Tethers map[leg.ID]Kept
	// Called, if not nil, takes each session that a guest starts.
	Called func(guest *leg.Client, end *flow.End, header []byte)
}

// Kept is a tether, and the guest that has put it.
type Kept struct {
	*leg.Tether
	Guest *leg.Client
}

// OpenControl opens a call as the stub that it is sealed to would. The channel is nil unless it is a control.
func (m *Mesh) OpenControl(end *flow.End, header []byte) (*channel.Channel, leg.Errand, []byte) {
	var call leg.Call
	hello, _ := fixed.Cut(header, &call)
	key, known := m.keys[call.Heralds[0]]
	if !known {
		return nil, 0, nil
	}
	c, content, err := channel.Answer(end, m.Source, key, hello)
	if err != nil {
		return nil, 0, nil
	}
	return c, leg.Errand(content[0]), content[1:]
}

// Stub opens another door.
func (m *Mesh) Stub() *Stub {
	origin, serving := claim.NewDoor(Network, [32]byte{0xff, byte(len(m.doors))})
	key, err := channel.NewKey(&origin.Claim, serving)
	if err != nil {
		m.Fatal(err)
	}
	var host *leg.Host
	d := m.Open(origin, func(end *flow.End) {
		leg.Await(m.Loop, end, func(record []byte) {
			if c, hello, err := channel.Answer(end, m.Source, key, record); err != nil || !host.Welcome(c, hello) {
				end.Close()
			}
		})
	})
	m.keys[d.Self] = key
	s := &Stub{Address: d.Self, Tethers: map[leg.ID]Kept{}}
	host = leg.NewHost(leg.HostConfig{
		Loop: m.Loop, Source: m.Source, Work: d.Work, Counts: &d.Counts, Room: func() int { return 1 << 14 }, Radius: func(leg.Role) time.Duration { return 0 },
		Put: func(c *leg.Client, id leg.ID, t *leg.Tether) func() {
			s.Tethers[id] = Kept{t, c}
			return func() { delete(s.Tethers, id) }
		},
		Call: func(c *leg.Client, end *flow.End, header []byte) {
			if s.Called != nil {
				s.Called(c, end, header)
			}
		},
	})
	return s
}
