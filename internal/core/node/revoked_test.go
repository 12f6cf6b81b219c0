package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
)

// linked gives a holding the links with these numbers, of which some have been revoked.
func linked(h Holding, good []byte, revoked ...byte) Holding {
	h.Passes, h.Revoked = nil, nil
	for _, n := range good {
		h.Passes = append(h.Passes, claim.Pass{n})
	}
	for _, n := range revoked {
		h.Revoked = append(h.Revoked, claim.Pass{n})
	}
	h.Secret, h.Admits = claim.Secret{1}, func(l claim.Link) bool { return slices.Contains(h.Passes, l.Pass) }
	return h
}

func numberedLink(block claim.Address, n byte) claim.Link {
	return claim.Link{Block: block, Secret: claim.Secret{1}, Pass: claim.Pass{n}}
}

func TestARevokedLinksHelloGoesNoFurtherThanAHerald(t *testing.T) {
	t.Parallel()
	passed := 0
	m := learning(t, 16, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	}).start()
	owner, former, reader, holding := m.routers[0], m.routers[8], m.routers[9], m.holding(m.secret(), 1, 2)
	block := owner.hold(linked(holding, []byte{1, 2, 3}))
	usual := reader.follow(numberedLink(block, 1), 1).from(owner, promised)
	owner.hold(linked(holding, []byte{1, 2}, 3))
	former.follow(numberedLink(block, 2), 1).from(owner, promised) // so it has had an inner gate's key
	m.run(time.Second)                                             // until the holder knows that stream to be over
	owner.hold(linked(holding, []byte{1}, 2, 3))

	passed = 0
	for _, n := range []byte{2, 3, 99} {
		former.follow(numberedLink(block, n), 1)
	}
	m.run(promised)
	if passed > 0 {
		t.Errorf("%d hellos reached the guard, and so the owner's leg", passed)
	}
	first := reader.follow(numberedLink(block, 1), 1).from(owner, promised)
	if later := reader.follow(numberedLink(block, 1), 1).from(owner, promised); first > 2*usual || later > usual*5/4 {
		t.Errorf("a good link's pages took %v, and now take %v and then %v", usual, first, later)
	}
}

func TestAddingALinkHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 1).start()
	owner, reader, holding := m.routers[0], m.routers[9], m.holding(m.secret(), 1, 2)
	block := owner.hold(linked(holding, []byte{1}, 3))
	reader.follow(numberedLink(block, 1), 1).from(owner, promised)
	before := reader.node.Counts().Retries
	owner.node.Hold(m.loop.Now(), linked(holding, []byte{1, 2}, 3))
	owner.flush()
	added := m.routers[8].follow(numberedLink(block, 2), 1)
	for range 40 {
		reader.follow(numberedLink(block, 1), 1)
		m.run(50 * time.Millisecond)
	}
	added.from(owner, 3*time.Second)
	if reader.node.Counts().Retries > before {
		t.Errorf("%d hellos were sent again", reader.node.Counts().Retries-before)
	}
}

func TestHoldersThatDisagreeOnLinksAreAllReached(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 16, 1).start()
	first, second, reader, holding := m.routers[0], m.routers[5], m.routers[10], m.holding(m.secret(), 1, 2)
	holding.Shared = true
	block := first.hold(linked(holding, []byte{1, 2}, 3, 4))
	second.hold(linked(holding, []byte{1, 4}, 3))
	m.run(promised)
	for range 12 {
		m.must("a page", 3*time.Second, reader.follow(numberedLink(block, 1), 1).done)
	}
	if first.requests == 0 || second.requests == 0 || first.requests+second.requests != 12 {
		t.Errorf("the holders had %d and %d of 12 requests", first.requests, second.requests)
	}
	for range 6 {
		m.routers[11].kill() // it forgets its key
		m.routers[11].start()
		m.routers[11].follow(numberedLink(block, 2), 1).from(first, promised)
	}
	first.kill()
	reader.follow(numberedLink(block, 1), 1).from(second, promised)
}

func TestAnInnerGateStandsAtFallbackHeraldsToo(t *testing.T) {
	t.Parallel()
	passed := 0
	m := learning(t, 16, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	})
	owner, usual := m.routers[0], m.routers[0].adjust
	owner.adjust = func(c *node.Config) {
		usual(c)
		c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return []claim.Address{{1}} }
	}
	block := m.start().routers[0].hold(linked(m.holding(m.secret(), 1, 2), []byte{1}, 2))
	m.routers[8].follow(numberedLink(block, 2), 1)
	m.run(10 * time.Second)
	if passed > 0 {
		t.Errorf("%d hellos reached the guard", passed)
	}
	m.routers[8].follow(numberedLink(block, 1), 1).from(owner, 3*time.Second)
}

func TestASiteWithoutAGuardServesAfterARevocation(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 12, 1).start()
	for legs := range 2 {
		block := m.routers[0].hold(linked(m.holding(m.secret(), 1, legs), []byte{1}, 2))
		m.routers[6].follow(numberedLink(block, 1), 1).from(m.routers[0], promised)
	}
}

// Heralds put the other holder first in about half of all draws.
func TestAnotherHoldersInnerGateConvictsNoGuard(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 16, seed).start()
			holder, other, reader, holding := m.routers[0], m.routers[4], m.routers[10], m.holding(m.secret(), 1, 2)
			holding.Shared = true
			block := holder.hold(linked(holding, []byte{1}, 2, 3))
			other.hold(linked(holding, []byte{1, 2}, 3))
			other.kill()
			guard := holder.node.Guards()[0]
			reader.node.SkipTries(2) // which sets off the holder's test
			for range 4 {
				reader.follow(numberedLink(block, 1), 1).from(holder, promised)
				if m.until(20*time.Second, func() bool { return holder.node.Guards()[0] != guard }) {
					t.Fatal("the guard is left")
				}
			}
		})
	}
}

func TestAReaderThatMissesTheResetOfItsRevokedLinkIsToldAgain(t *testing.T) {
	t.Parallel()
	passed := 0
	m := learning(t, 12, 1, func(_ *router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	}).start()
	owner, reader, holding := m.routers[0], m.routers[6], m.holding(m.secret(), 1, 2)
	block := owner.hold(linked(holding, []byte{1, 2}))
	download := reader.follow(numberedLink(block, 2), 8<<10)
	m.must("it begins", promised, func() bool { return download.body.Len() > 0 })
	reader.paused = true
	m.run(3 * time.Second)
	owner.hold(linked(holding, []byte{1}, 2))
	reader.resume()
	m.must("it ends", promised, download.done)

	m.run(promised)
	passed = 0
	reader.follow(numberedLink(block, 2), 1)
	if m.run(5 * time.Second); passed > 0 {
		t.Errorf("%d later hellos reached the guard", passed)
	}
}
