package node_test

import (
	"fmt"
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

// spoiler is what one router of a mesh does to all that reaches it.
type spoiler struct {
	router   *nodemesh.Router
	late     time.Duration
	swallows func(f *flow.Frame) bool
	onLeg    func(data *flow.Frame, age time.Duration) // sees what its guests send
}

// garble makes the door close the leg.
func garble(data *flow.Frame) { data.Data[len(data.Data)-1]++ }

func isBranch(f *flow.Frame) bool { return f.Kind == flow.KindBranch }

// spoiledMesh returns a mesh whose first router owns a block, and a spoiler that has yet to be given a router.
func spoiledMesh(t *testing.T, seed uint64) (*nodemesh.Mesh, *spoiler) {
	m, s := nodemesh.New(t, 24, seed), &spoiler{}
	for _, r := range m.Routers {
		legs, delay := map[[2]int]time.Duration{}, new(time.Duration)
		spoil := func(p tunnel.PeerID, f *flow.Frame) bool {
			if r != s.router {
				return false
			}
			*delay = s.late
			leg := [2]int{int(p), int(f.Label / 2)}
			if born, ok := legs[leg]; ok && s.onLeg != nil && f.Kind == flow.KindData {
				s.onLeg(f, m.Loop.Now()-born)
			}
			return s.swallows(f)
		}
		r.Adjust = func(c *node.Config) {
			c.Hiding.Learn = func(now time.Duration, d door.Fact) {
				if leg := [2]int{int(d.Friend), int(d.Label / 2)}; legs[leg] == 0 && d.Kind == door.Guarded {
					legs[leg] = now
				}
			}
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return &backlog{Handler: sieve{h, spoil}, router: r, delay: delay}
			}
		}
	}
	m.Start().Routers[0].Claim(2)
	m.Run(30 * time.Second)
	return m, s
}

func TestAGuardThatDropsSessionsIsLeftThoughItAnswersLateAndCuts(t *testing.T) {
	long.Test(t)
	for _, cutsAt := range []time.Duration{time.Second, 15 * time.Second, 35 * time.Second} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(cutsAt, seed), func(t *testing.T) {
				t.Parallel()
				m, s := spoiledMesh(t, seed)
				owner := m.Routers[0].Node
				guard := owner.Guards()[0]
				*s = spoiler{m.DoorOwner(guard), 3 * time.Second, isBranch, func(f *flow.Frame, age time.Duration) {
					if age > cutsAt {
						garble(f)
					}
				}}
				m.Must("the guard is left", 10*time.Minute, func() bool { return owner.Guards()[0] != guard })
			})
		}
	}
}

func TestAGuardThatCutsEveryInquiryShortIsLeft(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, s := spoiledMesh(t, seed)
			owner, probes := m.Routers[0].Node, 0
			guard := owner.Guards()[0]
			*s = spoiler{router: m.DoorOwner(guard), late: 1400 * time.Millisecond, swallows: func(f *flow.Frame) bool {
				if isBranch(f) {
					probes++
				}
				return isBranch(f)
			}}
			s.onLeg = func(f *flow.Frame, _ time.Duration) {
				if probes >= 16 {
					probes = 0
					garble(f)
				}
			}
			m.Must("the guard is left", 10*time.Minute, func() bool { return owner.Guards()[0] != guard })
		})
	}
}

func TestAQuickGuardThatDropsSessionsGetsNoGrace(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, s := spoiledMesh(t, 1)
	owner := m.Routers[0].Node
	guard := owner.Guards()[0]
	*s = spoiler{router: m.DoorOwner(guard), swallows: isBranch}
	m.Must("a test begins", 2*time.Minute, func() bool { return owner.Status().Streams > 0 || owner.Guards()[0] != guard })
	m.Must("the guard is left", 11*time.Second, func() bool { return owner.Guards()[0] != guard })
}

func TestDroppersBesideTheStandbysConvictNoSoundGuard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var standbys []*nodemesh.Router
	var heralds []claim.Address
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		return f.Kind == flow.KindOpen && slices.Contains(standbys, from) && slices.Contains(heralds, f.Address)
	})
	owner := m.Routers[0].Node
	guards := owner.Guards()
	block := claimApart(m.Routers[0], func(claim.Link) bool { return false })
	heralds = owner.Block(block).Heralds
	for _, standby := range guards[1:] {
		standbys = append(standbys, m.DoorOwner(standby))
	}
	m.Routers[12].Fetch(block, 1) // it is refused, and its retries keep the tethers troubled
	m.Must("a test begins", 2*time.Minute, func() bool { return owner.Status().Streams > 0 })
	if m.Until(time.Minute, func() bool { return owner.Guards()[0] != guards[0] }) {
		t.Error("the guard is left")
	}
}

// A round trip of this owner's lines is so long that the wait for a full link would outlast the test.
func TestARemoteOwnerLeavesAGuardThatAnswersProbesAndDropsSessions(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, s := spoiledMesh(t, 1)
	owner := m.Routers[0].Node
	m.Routers[0].Delay = 300 * time.Millisecond
	m.Run(time.Minute)
	guard := owner.Guards()[0]
	*s = spoiler{router: m.DoorOwner(guard), swallows: func(f *flow.Frame) bool { return isBranch(f) && f.Parent&1 == 1 }}
	m.Routers[12].Fetch(m.Routers[0].Held[0].Claim.Address(nodemesh.Network), 1)
	m.Must("the guard is left", 3*time.Minute, func() bool { return owner.Guards()[0] != guard })
}
