package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestACappedOwnerServesBothPartsOfASplitMesh(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 21, 1).Start()
	owner := m.Routers[10]
	block := owner.Claim(2)
	for a := range 10 {
		for b := 11; b < 21; b++ {
			m.Cut[[2]int{a, b}], m.Cut[[2]int{b, a}] = true, true
		}
	}
	m.Routers[5].Fetch(block, 1).From(owner, promised)
	m.Routers[15].Fetch(block, 1).From(owner, promised)
	reachCap(owner)
	m.Run(promised)
	knownbug.Expect(t, "capped-owner-keeps-cut-off-guard", errors.Join(m.Routers[5].Fetch(block, 1).Late(), m.Routers[15].Fetch(block, 1).Late()))
}

func TestACrowdIsServedWhileItsOwnerHasRoomOnOtherLinks(t *testing.T) {
	long.Test(t)
	m := nodemesh.New(t, 20, 1).Start()
	owner := m.Routers[0]
	block := owner.Claim(2)
	nodemesh.PagesArrive(m.Routers[10], owner, block, 3)
	m.Routers[owner.Busiest()].ByteTime = 8 * time.Microsecond // 1 Mbit/s, beside three links of 20
	var crowd []*nodemesh.Fetch
	for i := range 400 {
		crowd = append(crowd, m.Routers[6+i%8].Fetch(block, 50))
		m.Run(200 * time.Millisecond)
	}
	var breach error
	for _, f := range crowd {
		if breach = f.Late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "crowd-exceeds-one-leg", breach)
}

// afterAGuardCutsPages returns an owner and a fetch, two minutes after its guard began to drop long frames.
func afterAGuardCutsPages(t *testing.T, sparesCalls bool) (*nodemesh.Router, *nodemesh.Fetch) {
	m := nodemesh.New(t, 24, 1)
	var guard *nodemesh.Router
	cutting, onward := false, map[[3]int]bool{} // the flows that routers have opened and their branches, by opener, friend and label
	fresh := map[[3]int]bool{}
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					from := r.Friends[p]
					at := [3]int{from, r.Number, int(f.Label)}
					switch {
					case f.Kind == flow.KindOpen:
						onward[at], fresh[at] = true, true
					case f.Kind == flow.KindData && fresh[at]:
						onward[at], fresh[at] = !sparesCalls || len(f.Data) < 3 || f.Data[2] != leg.TagKnock, false
					case f.Kind == flow.KindBranch && onward[[3]int{r.Number, from, int(f.Parent ^ 1)}]:
						onward[[3]int{r.Number, from, int(f.Label ^ 1)}] = true
					}
					return cutting && from == guard.Number && len(f.Data) > 1000 && onward[at]
				}}
			}
		}
	}
	owner := m.Start().Routers[0]
	block := owner.Claim(2)
	guard, cutting = m.DoorOwner(owner.Node.Guards()[0]), true
	m.Routers[12].Fetch(block, 50)
	m.Run(2 * time.Minute)
	return owner, m.Routers[12].Fetch(block, 50)
}

func TestASiteLeavesAGuardThatPassesTestsAndCutsPagesShort(t *testing.T) {
	long.Test(t)
	owner, page := afterAGuardCutsPages(t, false)
	page.From(owner, promised)
}

func TestASiteLeavesAGuardThatCutsOnlyItsVisitorsPagesShort(t *testing.T) {
	long.Test(t)
	_, page := afterAGuardCutsPages(t, true)
	knownbug.Expect(t, "hostile-guards-keep-a-site-down", page.Late())
}

func TestNoPageComesBackFromAGuardThatHasOtherWaysToMostDoors(t *testing.T) {
	long.Test(t)
	m, others := withOutsiders(t, 22, 2, 1)
	ada, owner := others[0], others[1]
	join(owner, ada, m.Routers[0])
	join(ada, m.Routers[4], m.Routers[11], m.Routers[18])
	ada.Adjust = func(c *node.Config) { c.Hiding.ForceDoor = true }
	usual := owner.Adjust
	owner.Adjust = func(c *node.Config) { usual(c); c.Hiding.FirstGuard = ada.Node.Door().Address() }
	heard := hears(m.Routers[0], owner)
	for _, r := range m.Routers {
		r.Start()
	}
	allowOnly(owner, ada)
	m.Run(20 * time.Second)
	block := owner.Claim(2)
	var breach error
	for _, reader := range m.Routers[:22] {
		*heard = 0
		if reader.Fetch(block, 100).From(owner, promised); *heard > 100<<10 {
			breach = fmt.Errorf("router %d's page left the owner by the friend who is not allowed", reader.Number)
		}
	}
	knownbug.Expect(t, "guard-sends-pages-back-through-owner", breach)
}
