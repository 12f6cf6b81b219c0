package node_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/virtual"
)

// holdMany gives a router so many new blocks at once.
func holdMany(r *nodemesh.Router, count int, shape func(i int, h nodemesh.Holding) nodemesh.Holding) (blocks []claim.Address) {
	m := r.Mesh
	for i := range count {
		h := shape(i, m.Holding(m.Secret(), 1, 2))
		r.Held, blocks = append(r.Held, h), append(blocks, h.Claim.Address(nodemesh.Network))
		r.Node.Hold(m.Loop.Now(), h)
	}
	r.Flush()
	return blocks
}

func asRestored(_ int, h nodemesh.Holding) nodemesh.Holding {
	h.Shared = true
	return h
}

func countReachable(r *nodemesh.Router, blocks []claim.Address) (n int) {
	for _, block := range blocks {
		if r.Node.Block(block).Reachable {
			n++
		}
	}
	return n
}

func awaitReachable(r *nodemesh.Router, blocks []claim.Address) {
	r.Mesh.T.Helper()
	r.Mesh.Must("all are reachable", promised, func() bool { return countReachable(r, blocks) == len(blocks) })
}

func TestAnOwnerWithoutSlotKeysSearchesAsLittleForManyBlocksAsForOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	guards, called, own := map[int]bool{}, map[int]bool{}, map[leg.Name]bool{}
	m := learning(t, 12, 1, func(r *nodemesh.Router, f door.Fact) {
		switch f.Kind {
		case door.Guarded:
			guards[r.Number] = true
		case door.EntryVisit:
			called[r.Number] = called[r.Number] || own[f.Name]
		}
	}).Start()
	owner := m.Routers[0]
	blocks := holdMany(owner, 100, asRestored)
	awaitReachable(owner, blocks)
	for _, h := range owner.Held {
		own[leg.OpenName(&h.Claim)] = true
	}
	owner.Kill()
	clear(owner.SlotKeys)
	owner.ByteTime = 20 * nodemesh.ByteTime
	owner.Start()
	m.Run(5 * time.Minute)
	if hellos := owner.Node.Counts().Hellos; hellos == 0 || hellos > 150 {
		t.Errorf("it has sent %d hellos to its own blocks", hellos)
	}
	for number, named := range called {
		if named && !guards[number] {
			t.Errorf("router %d is not its guard, and has been asked for its blocks", number)
		}
	}
}

func TestASecondHolderOfManyBlocksBorrowsTheKeysOfAll(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 6, 1).Start()
	first, second, reader := m.Routers[0], m.Routers[4], m.Routers[2]
	blocks := holdMany(first, 20, func(_ int, h nodemesh.Holding) nodemesh.Holding { return linked(h, []byte{1}) })
	m.Run(10 * time.Minute)
	for _, h := range first.Held {
		second.Node.Hold(m.Loop.Now(), asRestored(0, h))
	}
	second.Flush()
	m.Run(2 * time.Minute)
	first.Kill()
	m.Run(promised)
	for _, block := range blocks {
		reader.Follow(numberedLink(block, 1), 1).From(second, promised)
	}
	if trips := reader.Node.Counts().SecondTrips; trips > 0 {
		t.Errorf("%d first pages took two trips", trips)
	}
}

func TestOnlyTheFirstStartWaitsForTheOpenersOfLinks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1)
	owner, site := m.Routers[0], revoking(m, 120)
	owner.Held = append(owner.Held, site)
	owner.Adjust = func(c *node.Config) {
		c.Work = func(job, done func()) { // as on a board that needs 40 s for them all
			job()
			started := owner.Node
			virtual.At(&m.Loop, m.Loop.Now()+1300*time.Millisecond, func() {
				if started == nil || started == owner.Node {
					done()
					owner.Flush()
				}
			})
		}
	}
	m.Start().Run(time.Minute)
	afterRestart := func() time.Duration {
		owner.Kill()
		owner.Start()
		return m.Routers[4].Follow(firstLinkOf(site), 1).From(owner, 2*time.Minute)
	}
	if took := afterRestart(); took > promised/3 {
		t.Errorf("a page took %v", took)
	}
	owner.Openers[len(owner.Openers)/2]++
	if took := afterRestart(); took < promised {
		t.Errorf("a page took only %v, so damaged openers were used", took)
	}
	owner.Node.Release(m.Loop.Now(), firstLinkOf(site).Block)
	if owner.Flush(); len(owner.Openers) > len(keylist.Opener{}) {
		t.Errorf("%d bytes of openers outlast their site", len(owner.Openers))
	}
}

func TestABigOwnersSitesAnswerInTimeAllItsLife(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	m := nodemesh.New(t, 16, 1)
	owner, reader, keys := m.Routers[0], m.Routers[8], []claim.BlockKey{}
	owner.Adjust = func(c *node.Config) { c.Hiding.Heralds = claim.MaxHeralds }
	m.Start().Run(time.Minute)
	owner.ByteTime = 2700 * time.Nanosecond // 3 Mbit/s
	for range 300 {
		keys = append(keys, m.Secret())
	}
	holdAll := func(shape func(site int) nodemesh.Holding) {
		held := make([]nodemesh.Holding, len(keys))
		for site := range keys {
			held[site] = shape(site)
			owner.Node.Hold(m.Loop.Now(), held[site])
		}
		owner.Held = held
		owner.Flush()
	}
	answers := func(after string) {
		t.Helper()
		m.Must("it catches up", time.Minute, func() bool { return owner.Node.Directory().CaughtUp() })
		began := m.Loop.Now()
		var pages []*nodemesh.Fetch
		for some := range slices.Chunk(owner.Held, 15) {
			link := firstLinkOf(some[0])
			m.Must("the claim spreads", promised, func() bool { return reader.Node.Directory().Holds(link.Block, &some[0].Claim) })
			pages = append(pages, reader.Follow(link, 1))
		}
		for _, page := range pages {
			page.From(owner, 4*promised)
		}
		if took := m.Loop.Now() - began; took > promised {
			t.Errorf("after %s, its sites answered in %v", after, took)
		} else {
			t.Logf("after %s: %v", after, took)
		}
		m.Run(promised)
	}
	holdAll(func(site int) nodemesh.Holding { return linked(m.Holding(keys[site], 1, 2), []byte{1, 2}) })
	answers("claims")
	oldState, oldKeys := owner.State, maps.Clone(owner.SlotKeys)
	holdAll(func(site int) nodemesh.Holding { return linked(owner.Held[site], []byte{1}, 2) })
	answers("revocations")
	owner.Kill()
	owner.Start()
	answers("a restart")
	holdAll(func(site int) nodemesh.Holding { return linked(m.Holding(keys[site], 2, 2), []byte{1}, 2) })
	answers("rekeys")
	owner.Node.HeedSleep(slotkey.Imminent)
	owner.Freeze(2 * time.Minute)
	owner.Skew += 2 * 60
	owner.Node.Slept(2 * time.Minute)
	owner.Node.Directory().Resync()
	owner.Node.HeedSleep(slotkey.Awake)
	owner.Flush()
	answers("a sleep")
	owner.Kill()
	owner.State, owner.Openers, owner.SlotKeys = oldState, nil, oldKeys
	owner.Start()
	answers("an old disk")
	owner.Kill()
	owner.Archive, owner.State, owner.Openers, owner.SlotKeys = directory.NewMemoryStore(), nil, nil, slotkey.Memory{}
	owner.Start()
	answers("an empty disk")
}

func TestAHolderWhoseLockHasComeBackSearchesForNoKeys(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 6, 1).Start()
	owner := m.Routers[0]
	awaitReachable(owner, holdMany(owner, 30, asRestored))
	m.Run(20 * time.Minute)
	owner.Kill()
	owner.Adjust = func(c *node.Config) {
		c.Work = func(job, done func()) { // so that the blocks are served before their keys are open
			job()
			virtual.At(&m.Loop, m.Loop.Now()+100*time.Millisecond, func() {
				done()
				owner.Flush()
			})
		}
	}
	owner.Start()
	m.Run(time.Minute)
	before := owner.Node.Counts().Hellos
	if m.Run(20 * time.Minute); owner.Node.Counts().Hellos > before {
		t.Errorf("it has sent %d hellos", owner.Node.Counts().Hellos-before)
	}
}
