package node_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// late returns an error unless the whole document comes as soon as is promised.
func (f *fetch) late() error {
	if f.m.until(promised, f.done); !errors.Is(f.err, io.EOF) || f.took > promised {
		return fmt.Errorf("a page had %d bytes after %v, and %w", f.body.Len(), f.m.loop.Now()-f.began, errors.Join(f.err, errLate))
	}
	return nil
}

var errLate = errors.New("was late")

func TestACappedOwnerServesBothPartsOfASplitMesh(t *testing.T) {
	m := newMesh(t, 21, 1).start()
	owner := m.routers[10]
	block := owner.claim(2)
	for a := range 10 {
		for b := 11; b < 21; b++ {
			m.cut[[2]int{a, b}], m.cut[[2]int{b, a}] = true, true
		}
	}
	m.routers[5].fetch(block, 1).from(owner, promised)
	m.routers[15].fetch(block, 1).from(owner, promised)
	owner.reachCap()
	m.run(promised)
	knownbug.Expect(t, "capped-owner-keeps-cut-off-guard", errors.Join(m.routers[5].fetch(block, 1).late(), m.routers[15].fetch(block, 1).late()))
}

func TestACrowdIsServedWhileItsOwnerHasRoomOnOtherLinks(t *testing.T) {
	m := newMesh(t, 20, 1).start()
	owner := m.routers[0]
	block := owner.claim(2)
	pagesArrive(m.routers[10], owner, block, 3)
	m.routers[owner.busiest()].byteTime = 8 * time.Microsecond // 1 Mbit/s, beside three links of 20
	var crowd []*fetch
	for i := range 400 {
		crowd = append(crowd, m.routers[6+i%8].fetch(block, 50))
		m.run(200 * time.Millisecond)
	}
	var breach error
	for _, f := range crowd {
		if breach = f.late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "crowd-exceeds-one-leg", breach)
}

// withDroppingGuards returns an owner, and what makes all its guards open no further flow.
func withDroppingGuards(t *testing.T) (owner *router, drop func()) {
	var mute []*router
	m := watched(t, func(from *router, f *flow.Frame) bool { return f.Kind == flow.KindOpen && slices.Contains(mute, from) })
	return m.routers[0], func() {
		for _, guard := range m.routers[0].node.Guards() {
			mute = append(mute, m.doorOwner(guard))
		}
	}
}

func TestAClaimIsSavedThoughNoGuardPassesItsPostsOn(t *testing.T) {
	owner, drop := withDroppingGuards(t)
	m, holding := owner.m, owner.m.holding(owner.m.secret(), 1, 2)
	drop()
	owner.node.Hold(m.loop.Now(), holding)
	owner.flush()
	var breach error
	if !m.until(5*time.Minute, func() bool { return owner.node.Block(holding.Claim.Address(network)).Saved }) {
		breach = errors.New("the claim is not saved after five minutes, with four friends up")
	}
	knownbug.Expect(t, "saving-a-claim-has-no-bound", breach)
}

func TestAnOwnerReadsItsSiteThoughItsGuardsDropItsCalls(t *testing.T) {
	owner, drop := withDroppingGuards(t)
	var block claim.Address
	for hasHerald := true; hasHerald; { // a guard needs no flow to be its own herald
		block = owner.claim(2)
		hasHerald = slices.ContainsFunc(owner.node.Block(block).Heralds, func(h claim.Address) bool { return slices.Contains(owner.node.Guards(), h) })
	}
	for range 20 { // until then, its own visits stay at home
		owner.m.routers[12].fetch(block, 1).from(owner, promised)
	}
	drop()
	owner.m.routers[12].fetch(block, 1).from(owner, promised)
	knownbug.Expect(t, "hostile-guards-keep-a-site-down", owner.fetch(block, 1).late())
}

func TestAnOwnerGoesRoundABlackHoleThatIsTheBestWayToEveryDoor(t *testing.T) {
	m, others := withOutsiders(t, 20, 4, 1)
	owner, hole, good, between := others[0], others[1], others[2], others[3]
	dropping, before := false, hole.adjust
	hole.adjust = func(c *node.Config) {
		before(c)
		c.Intercept = func(h tunnel.Handler) tunnel.Handler {
			return sieve{h, func(_ tunnel.PeerID, f *flow.Frame) bool { return dropping && starts(f) }}
		}
	}
	hole.join(m.routers[:20]...)
	owner.join(hole, good)
	between.join(good, m.routers[0])
	m.start()
	block := owner.claim(2)
	m.routers[10].fetch(block, 1).from(owner, promised)
	dropping = true
	m.run(promised)
	knownbug.Expect(t, "black-hole-keeps-an-owner-out", m.routers[1].fetch(block, 1).late())
}
