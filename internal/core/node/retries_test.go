package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestDelayDoesNotMakeTheMeshSendMuchMoreForAPage(t *testing.T) {
	long.Test(t)
	t.Parallel()
	bytesFor := func(delay time.Duration) int {
		m := newSlowMesh(t)
		m.Run(10 * time.Second)
		m.delay, m.Sent = delay, 0
		var pages []*nodemesh.Fetch
		for i := range 100 {
			pages = append(pages, m.Routers[(5*i+1)%len(m.Routers)].Fetch(m.blocks[i%len(m.blocks)], 50))
			m.Run(500 * time.Millisecond)
		}
		m.Run(time.Minute)
		for i, page := range pages {
			page.From(m.Routers[4*(i%len(m.blocks))], time.Second)
		}
		return m.Sent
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
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 24, 1)
	m.Delay = time.Second
	m.Start().Run(2 * time.Minute)
	for _, r := range m.Routers {
		if guards, entries := r.Node.Guards(), r.Node.Entries(); len(guards) > 3 || len(entries) > 3 || !r.Node.Status().Reading {
			t.Errorf("router %d has %d guards and %d entries", r.Number, len(guards), len(entries))
		}
	}
}

// apart returns a reader whose entry is neither the block's guard nor one of its heralds.
func apart(m *nodemesh.Mesh, owner *nodemesh.Router, block claim.Address) (reader, entry *nodemesh.Router) {
	doors := append(slices.Clone(owner.Node.Block(block).Heralds), owner.Node.Guards()[0])
	reader = m.Routers[slices.IndexFunc(m.Routers, func(r *nodemesh.Router) bool {
		return r != owner && !slices.Contains(doors, r.Node.Entries()[0])
	})]
	return reader, m.DoorOwner(reader.Node.Entries()[0])
}

func TestAnEntryThatCannotReachAnyHeraldTakesADetour(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var entry *nodemesh.Router
	var heralds []claim.Address
	m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool {
		return from == entry && f.Kind == flow.KindOpen && slices.Contains(heralds, f.Address)
	})
	owner := m.Routers[0]
	block := owner.Claim(2)
	reader, lured := apart(m, owner, block)
	entry, heralds = lured, owner.Node.Block(block).Heralds
	if reader.Fetch(block, 50).From(owner, 6*time.Second); reader.Node.Entries()[0] != entry.Node.Door().Address() {
		t.Error("the reader has changed its entry")
	}
}

func TestAPageComesByAHeraldIfItsStraightWayIsSwallowed(t *testing.T) {
	long.Test(t)
	for _, kib := range []int{50, 1024} {
		t.Run(fmt.Sprint(kib), func(t *testing.T) {
			t.Parallel()
			var guard *nodemesh.Router
			m := watched(t, func(from *nodemesh.Router, f *flow.Frame) bool { return from == guard && f.Kind == flow.KindOpen })
			owner := m.Routers[0]
			block := owner.Claim(2)
			reader, _ := apart(m, owner, block)
			reader.Fetch(block, kib).From(owner, promised)
			if guard = m.DoorOwner(owner.Node.Guards()[0]); guard.Node.Counts().Copies != 0 {
				t.Error("a page was sent twice for no reason")
			}
			if reader.Fetch(block, kib).From(owner, 3*time.Second); guard.Node.Counts().Copies != 1 || reader.Node.Counts().Retries != 0 {
				t.Errorf("the guard has %+v, and the reader %+v", guard.Node.Counts(), reader.Node.Counts())
			}
		})
	}
}

// bulkDropper returns a mesh, and a router that swallows all but the first bytes of each branch once it is set.
func bulkDropper(t *testing.T) (m *nodemesh.Mesh, dropper **nodemesh.Router) {
	m, dropper = nodemesh.New(t, 48, 6), new(*nodemesh.Router)
	for _, r := range m.Routers {
		heard := map[[2]int]int{}
		r.Adjust = func(c *node.Config) {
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
	return m.Start(), dropper
}

func TestADoorThatPassesOnlyRepliesIsLeftForGood(t *testing.T) {
	long.Test(t)
	for _, role := range []leg.Role{leg.Guard, leg.Entry} {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			t.Parallel()
			m, dropper := bulkDropper(t)
			owner, reader := m.Routers[0], m.Routers[24]
			block := owner.Claim(2)
			*dropper = m.DoorOwner(map[leg.Role]claim.Address{leg.Guard: owner.Node.Guards()[0], leg.Entry: reader.Node.Entries()[0]}[role])
			reader.Fetch(block, 50).From(owner, 15*time.Second)
			for range 12 { // longer than a hold-down
				m.Run(5 * time.Second)
				reader.Fetch(block, 50).From(owner, 2*time.Second)
			}
		})
	}
}

func TestALegThatSwallowsEvenPingsIsLeftOnceItsSiblingsProveQuick(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var entry *nodemesh.Router
	m := watched(t, func(from *nodemesh.Router, _ *flow.Frame) bool { return from == entry })
	owner := m.Routers[0]
	block := owner.Claim(2)
	reader, deaf := apart(m, owner, block)
	entry = deaf
	reader.Fetch(block, 50).From(owner, 10*time.Second)
}

func TestEveryRouterPutsTheWiderOfItsTwoGuardsFirst(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 48, 2)
	for _, r := range m.Routers {
		r.Adjust = func(c *node.Config) {
			c.Hiding.ForceDoor, c.UplinkKbit = true, 50_000
			if r.Number%6 == 0 {
				c.UplinkKbit = 45_000 // which costs a link the same
			}
		}
	}
	m.Start()
	unequal := 0
	for _, r := range m.Routers {
		first, second := r.Node.DoorSets().Guards.Members()[0], r.Node.DoorSets().Guards.Members()[1]
		if first.Width() < second.Width() {
			t.Errorf("router %d has legs of %d and %d Mbit/s", r.Number, first.Width(), second.Width())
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
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 24, 8).Start()
	owner, reader := m.Routers[0], m.Routers[16]
	holding := m.Holding(m.Secret(), 1, 2)
	block := owner.Hold(holding)
	m.Routers[8].Fetch(block, 50).From(owner, promised)
	owner.Kill()
	m.Run(5 * time.Second)
	page := reader.Fetch(block, 50)
	m.Run(55 * time.Second)
	if hellos := reader.Node.Counts().Hellos; hellos > 15 {
		t.Errorf("%d hellos in 55 s", hellos)
	}
	owner.Start()
	owner.Hold(holding)
	t.Log(reader.Node.Counts().Hellos, page.From(owner, 15*time.Second))
}

// A holder with a new disk lacks both the day key and the streams, so each download takes three hellos to find that out.
func TestDownloadsSoonNoticeAHolderThatReturnsWithoutItsDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		m := nodemesh.New(t, 16, seed).Start()
		owner, heir, holding := m.Routers[0], m.Routers[1], m.Holding(m.Secret(), 1, 2)
		block := owner.Hold(holding)
		owner.ByteTime = time.Microsecond
		var downloads []*nodemesh.Fetch
		for i := range 20 {
			downloads = append(downloads, m.Routers[8+i%2].Fetch(block, 8000))
		}
		m.Run(2 * time.Second)
		owner.Kill()
		for i := range 140 {
			m.Routers[8+i%2].Fetch(block, 5)
			m.Run(time.Second / 4)
		}
		back := m.Loop.Now()
		heir.Node.Hold(back, holding)
		heir.Flush()
		m.Must("all miss their holder", 6*time.Second, func() bool {
			return !slices.ContainsFunc(downloads, func(f *nodemesh.Fetch) bool { return !f.Stream.Missing() })
		})
		t.Log(m.Loop.Now() - back)
	}
}
