package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

func TestDelayDoesNotMakeTheMeshSendMuchMoreForAPage(t *testing.T) {
	t.Parallel()
	bytesFor := func(delay time.Duration) int {
		m := newSlowMesh(t)
		m.run(10 * time.Second)
		m.delay, m.sent = delay, 0
		var pages []*fetch
		for i := range 100 {
			pages = append(pages, m.routers[(5*i+1)%len(m.routers)].fetch(m.blocks[i%len(m.blocks)], 50))
			m.run(500 * time.Millisecond)
		}
		m.run(time.Minute)
		for i, page := range pages {
			page.from(m.routers[4*(i%len(m.blocks))], time.Second)
		}
		return m.sent
	}
	calm := bytesFor(0)
	for _, ms := range []int{50, 250, 1000} {
		ratio := float64(bytesFor(time.Duration(ms)*time.Millisecond)) / float64(calm)
		if t.Log(ms, ratio); ratio > 1.2 {
			t.Errorf("%d ms more on each hop cost %.2f times the bytes", ms, ratio)
		}
	}
}

func TestLegsOpenOnceOverLinksThatAreAllSlow(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 24, 1)
	m.delay = time.Second
	m.start().run(2 * time.Minute)
	for _, r := range m.routers {
		if guards, entries := r.node.Guards(), r.node.Entries(); len(guards) > 3 || len(entries) > 3 || !r.node.Status().Reading {
			t.Errorf("router %d has %d guards and %d entries", r.number, len(guards), len(entries))
		}
	}
}

// apart returns a reader whose entry is neither the block's guard nor one of its heralds.
func apart(m *mesh, owner *router, block claim.Address) (reader, entry *router) {
	doors := append(slices.Clone(owner.node.Block(block).Heralds), owner.node.Guards()[0])
	reader = m.routers[slices.IndexFunc(m.routers, func(r *router) bool {
		return r != owner && !slices.Contains(doors, r.node.Entries()[0])
	})]
	return reader, m.doorOwner(reader.node.Entries()[0])
}

func TestAnEntryThatCannotReachAnyHeraldTakesADetour(t *testing.T) {
	t.Parallel()
	var entry *router
	var heralds []claim.Address
	m := watched(t, func(from *router, f *flow.Frame) bool {
		return from == entry && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address)
	})
	owner := m.routers[0]
	block := owner.claim(2)
	reader, lured := apart(m, owner, block)
	entry, heralds = lured, owner.node.Block(block).Heralds
	if reader.fetch(block, 50).from(owner, 6*time.Second); reader.node.Entries()[0] != entry.node.Door().Address() {
		t.Error("the reader has changed its entry")
	}
}

func TestAPageComesByAHeraldIfItsStraightWayIsSwallowed(t *testing.T) {
	for _, kib := range []int{50, 1024} {
		t.Run(fmt.Sprint(kib), func(t *testing.T) {
			t.Parallel()
			var guard *router
			m := watched(t, func(from *router, f *flow.Frame) bool { return from == guard && f.Kind == flow.KindOpen })
			owner := m.routers[0]
			block := owner.claim(2)
			reader, _ := apart(m, owner, block)
			reader.fetch(block, kib).from(owner, promised)
			if guard = m.doorOwner(owner.node.Guards()[0]); guard.node.Counts().Copies != 0 {
				t.Error("a page was sent twice for no reason")
			}
			if reader.fetch(block, kib).from(owner, 3*time.Second); guard.node.Counts().Copies != 1 || reader.node.Counts().Retries != 0 {
				t.Errorf("the guard has %+v, and the reader %+v", guard.node.Counts(), reader.node.Counts())
			}
		})
	}
}

// bulkDropper returns a mesh, and a router that swallows all but the first bytes of each branch once it is set.
func bulkDropper(t *testing.T) (m *mesh, dropper **router) {
	m, dropper = newMesh(t, 48, 6), new(*router)
	for _, r := range m.routers {
		heard := map[[2]int]int{}
		r.adjust = func(c *node.Config) {
			c.Hiding.ForceDoor = true
			c.Intercept = func(h tunnel.Handler) tunnel.Handler {
				return sieve{h, func(p tunnel.PeerID, f *flow.Frame) bool {
					at := [2]int{int(p), int(f.Label)}
					if f.Kind != flow.KindData || *dropper != r {
						return false
					}
					heard[at] += len(f.Data)
					return heard[at] > 4000
				}}
			}
		}
	}
	return m.start(), dropper
}

func TestADoorThatPassesOnlyRepliesIsLeftForGood(t *testing.T) {
	for _, role := range []leg.Role{leg.Guard, leg.Entry} {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			t.Parallel()
			m, dropper := bulkDropper(t)
			owner, reader := m.routers[0], m.routers[24]
			block := owner.claim(2)
			*dropper = m.doorOwner(map[leg.Role]claim.Address{leg.Guard: owner.node.Guards()[0], leg.Entry: reader.node.Entries()[0]}[role])
			reader.fetch(block, 50).from(owner, 15*time.Second)
			for range 12 { // longer than a hold-down
				m.run(5 * time.Second)
				reader.fetch(block, 50).from(owner, 2*time.Second)
			}
		})
	}
}

func TestALegThatSwallowsEvenPingsIsLeftOnceItsSiblingsProveQuick(t *testing.T) {
	t.Parallel()
	var entry *router
	m := watched(t, func(from *router, _ *flow.Frame) bool { return from == entry })
	owner := m.routers[0]
	block := owner.claim(2)
	reader, deaf := apart(m, owner, block)
	entry = deaf
	reader.fetch(block, 50).from(owner, 10*time.Second)
}

func TestABlockWithAllGuardsSharesItsVisitorsAmongThem(t *testing.T) {
	t.Parallel()
	m, visits := newMesh(t, 48, 3), map[int]int{}
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Hiding.Learn = func(_ time.Duration, d door.Fact) {
				if d.Kind == door.GuardVisit {
					visits[r.number]++
				}
			}
		}
	}
	owner := m.start().routers[0]
	h := m.holding(m.secret(), 1, 2)
	for _, want := range []int{1, 3, 1} {
		h.AllGuards = want > 1
		block, served := owner.hold(h), owner.requests
		clear(visits)
		for i := range 30 {
			m.routers[1+i].fetch(block, 1).from(owner, time.Second)
		}
		if len(visits) != want || owner.requests != served+30 {
			t.Errorf("%d requests came by the guards %v; wanted %d guards", owner.requests-served, visits, want)
		}
	}
}

func TestEveryRouterPutsTheWiderOfItsTwoGuardsFirst(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 48, 2)
	for _, r := range m.routers {
		r.adjust = func(c *node.Config) {
			c.Hiding.ForceDoor, c.UplinkKbit = true, 50_000
			if r.number%6 == 0 {
				c.UplinkKbit = 45_000 // which costs a link the same
			}
		}
	}
	m.start()
	unequal := 0
	for _, r := range m.routers {
		first, second := r.node.DoorSets().Guards.Members()[0], r.node.DoorSets().Guards.Members()[1]
		if first.Width() < second.Width() {
			t.Errorf("router %d has legs of %d and %d Mbit/s", r.number, first.Width(), second.Width())
		}
		if first.Width() != second.Width() {
			unequal++
		}
	}
	if unequal < 5 {
		t.Errorf("only %d routers had a choice", unequal)
	}
}

func TestReadersOfADeadOwnerBackOffAndAreServedSoonAfterItsReturn(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 24, 8).start()
	owner, reader := m.routers[0], m.routers[16]
	holding := m.holding(m.secret(), 1, 2)
	block := owner.hold(holding)
	m.routers[8].fetch(block, 50).from(owner, promised)
	owner.kill()
	m.run(5 * time.Second)
	page := reader.fetch(block, 50)
	m.run(55 * time.Second)
	if hellos := reader.node.Counts().Hellos; hellos > 15 {
		t.Errorf("%d hellos in 55 s", hellos)
	}
	owner.start()
	owner.hold(holding)
	t.Log(reader.node.Counts().Hellos, page.from(owner, 15*time.Second))
}
