package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// linked gives a holding the links with these numbers, of which some have been revoked.
func linked(h nodemesh.Holding, good []byte, revoked ...byte) nodemesh.Holding {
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
	long.Test(t)
	t.Parallel()
	passed := 0
	m := learning(t, 16, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	}).Start()
	owner, former, reader, holding := m.Routers[0], m.Routers[8], m.Routers[9], m.Holding(m.Secret(), 1, 2)
	block := owner.Hold(linked(holding, []byte{1, 2, 3}))
	usual := reader.Follow(numberedLink(block, 1), 1).From(owner, promised)
	owner.Hold(linked(holding, []byte{1, 2}, 3))
	former.Follow(numberedLink(block, 2), 1).From(owner, promised) // so it has had an inner gate's key
	m.Run(time.Second)                                             // until the holder knows that stream to be over
	owner.Hold(linked(holding, []byte{1}, 2, 3))

	passed = 0
	for _, n := range []byte{2, 3, 99} {
		former.Follow(numberedLink(block, n), 1)
	}
	m.Run(promised)
	if passed > 0 {
		t.Errorf("%d hellos reached the guard, and so the owner's leg", passed)
	}
	first := reader.Follow(numberedLink(block, 1), 1).From(owner, promised)
	if later := reader.Follow(numberedLink(block, 1), 1).From(owner, promised); first > 2*usual || later > usual*5/4 {
		t.Errorf("a good link's pages took %v, and now take %v and then %v", usual, first, later)
	}
}

func TestAddingALinkHoldsUpNoOther(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1).Start()
	owner, reader, holding := m.Routers[0], m.Routers[9], m.Holding(m.Secret(), 1, 2)
	block := owner.Hold(linked(holding, []byte{1}, 3))
	reader.Follow(numberedLink(block, 1), 1).From(owner, promised)
	before := reader.Node.Counts().Retries
	owner.Node.Hold(m.Loop.Now(), linked(holding, []byte{1, 2}, 3))
	owner.Flush()
	added := m.Routers[8].Follow(numberedLink(block, 2), 1)
	for range 40 {
		reader.Follow(numberedLink(block, 1), 1)
		m.Run(50 * time.Millisecond)
	}
	added.From(owner, 3*time.Second)
	if reader.Node.Counts().Retries > before {
		t.Errorf("%d hellos were sent again", reader.Node.Counts().Retries-before)
	}
}

// A guard that has lost its tethers is given them all again, and one with the outdated key list may reach a herald last.
func TestANewLinkIsLetInThoughTheGuardRestarts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1).Start()
	owner := m.Routers[0]
	for n := range 4 {
		holding := m.Holding(m.Secret(), 1, 2)
		owner.Hold(linked(holding, []byte{1}, 3))
		block := owner.Hold(linked(holding, []byte{1, 4}, 3))
		for _, r := range m.Routers[1:] {
			r.Kill()
			r.Start()
		}
		m.Run(10 * time.Second)
		for _, reader := range m.Routers[8:] {
			before := reader.Node.Counts().Retries
			reader.Follow(numberedLink(block, 4), 1).From(owner, 3*time.Second)
			if again := reader.Node.Counts().Retries - before; again > 1 { // the first hello fetches the list
				t.Errorf("site %d: %d hellos were sent again", n, again)
			}
		}
	}
}

func TestHoldersThatDisagreeOnLinksAreAllReached(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1).Start()
	first, second, reader, holding := m.Routers[0], m.Routers[5], m.Routers[10], m.Holding(m.Secret(), 1, 2)
	holding.Shared = true
	block := first.Hold(linked(holding, []byte{1, 2}, 3, 4))
	second.Hold(linked(holding, []byte{1, 4}, 3))
	m.Run(promised)
	for range 12 {
		m.Must("a page", 3*time.Second, reader.Follow(numberedLink(block, 1), 1).Done)
	}
	if first.Requests == 0 || second.Requests == 0 || first.Requests+second.Requests != 12 {
		t.Errorf("the holders had %d and %d of 12 requests", first.Requests, second.Requests)
	}
	for range 6 {
		m.Routers[11].Kill() // it forgets its key
		m.Routers[11].Start()
		m.Routers[11].Follow(numberedLink(block, 2), 1).From(first, promised)
	}
	first.Kill()
	reader.Follow(numberedLink(block, 1), 1).From(second, promised)
}

func TestAnInnerGateStandsAtFallbackHeraldsToo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	passed := 0
	m := learning(t, 16, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	})
	owner, usual := m.Routers[0], m.Routers[0].Adjust
	owner.Adjust = func(c *node.Config) {
		usual(c)
		c.Hiding.Draw = func(claim.Address, []claim.Address) []claim.Address { return []claim.Address{{1}} }
	}
	block := m.Start().Routers[0].Hold(linked(m.Holding(m.Secret(), 1, 2), []byte{1}, 2))
	m.Routers[8].Follow(numberedLink(block, 2), 1)
	m.Run(10 * time.Second)
	if passed > 0 {
		t.Errorf("%d hellos reached the guard", passed)
	}
	m.Routers[8].Follow(numberedLink(block, 1), 1).From(owner, 3*time.Second)
}

func TestASiteWithoutAGuardServesAfterARevocation(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 12, 1).Start()
	for legs := range 2 {
		block := m.Routers[0].Hold(linked(m.Holding(m.Secret(), 1, legs), []byte{1}, 2))
		m.Routers[6].Follow(numberedLink(block, 1), 1).From(m.Routers[0], promised)
	}
}

// Heralds put the other holder first in about half of all draws.
func TestAnotherHoldersInnerGateConvictsNoGuard(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := nodemesh.New(t, 16, seed).Start()
			holder, other, reader, holding := m.Routers[0], m.Routers[4], m.Routers[10], m.Holding(m.Secret(), 1, 2)
			holding.Shared = true
			block := holder.Hold(linked(holding, []byte{1}, 2, 3))
			other.Hold(linked(holding, []byte{1, 2}, 3))
			other.Kill()
			guard := holder.Node.Guards()[0]
			reader.Node.SkipTries(2) // which sets off the holder's test
			for range 4 {
				reader.Follow(numberedLink(block, 1), 1).From(holder, promised)
				if m.Until(20*time.Second, func() bool { return holder.Node.Guards()[0] != guard }) {
					t.Fatal("the guard is left")
				}
			}
		})
	}
}

func TestAReaderThatMissesTheResetOfItsRevokedLinkIsToldAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	passed := 0
	m := learning(t, 12, 1, func(_ *nodemesh.Router, f door.Fact) {
		if f.Kind == door.GuardVisit {
			passed++
		}
	}).Start()
	owner, reader, holding := m.Routers[0], m.Routers[6], m.Holding(m.Secret(), 1, 2)
	block := owner.Hold(linked(holding, []byte{1, 2}))
	download := reader.Follow(numberedLink(block, 2), 8<<10)
	m.Must("it begins", promised, func() bool { return download.Body.Len() > 0 })
	reader.Paused = true
	m.Run(3 * time.Second)
	owner.Hold(linked(holding, []byte{1}, 2))
	reader.Resume()
	m.Must("it ends", promised, download.Done)

	m.Run(promised)
	passed = 0
	reader.Follow(numberedLink(block, 2), 1)
	if m.Run(5 * time.Second); passed > 0 {
		t.Errorf("%d later hellos reached the guard", passed)
	}
}

func TestAReaderThatIsLongOutOfTouchLosesOnlyTheConnectionOfARevokedLink(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 12, 1).Start()
	owner, reader, holding := m.Routers[0], m.Routers[6], m.Holding(m.Secret(), 1, 2)
	block := owner.Hold(linked(holding, []byte{1, 2}))
	kept, revoked := reader.Follow(numberedLink(block, 1), 8<<10), reader.Follow(numberedLink(block, 2), 8<<10)
	m.Must("they begin", promised, func() bool { return kept.Body.Len() > 0 && revoked.Body.Len() > 0 })
	reader.Paused = true
	m.Run(3 * time.Second)
	owner.Hold(linked(holding, []byte{1}, 2))
	m.Run(40 * time.Second)
	reader.Resume()
	resumed := m.Loop.Now()
	m.Must("the revoked one ends", promised, revoked.Done)
	t.Log("it took", m.Loop.Now()-resumed)
	if m.Must("the other ends", promised, kept.Done); kept.Body.Len() != 8<<20 {
		t.Errorf("the good link got %d bytes, and %v", kept.Body.Len(), kept.Err)
	}
}
