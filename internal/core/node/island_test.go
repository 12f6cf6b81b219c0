package node_test

import (
	"slices"
	"testing"
	"time"
)

func TestANewMemberWhoseFriendsAreCutOffNamesNoHeralds(t *testing.T) {
	t.Parallel()
	const island = 8
	m := newMesh(t, 30, 9)
	// The owner's only friends are 1, which is new too, and 2.
	owner, other := m.routers[0], m.routers[1]
	for _, r := range m.routers[2:] {
		if r.number != 2 {
			r.friends = slices.DeleteFunc(r.friends, func(f int) bool { return f == 0 })
		} else {
			r.friends = append(r.friends, 0)
		}
		if r.number >= island {
			r.friends = slices.DeleteFunc(r.friends, func(f int) bool { return f == 1 })
		}
		r.start()
	}
	owner.friends, other.friends = []int{1, 2}, []int{0, 2, 4}
	m.run(10 * time.Second)
	m.split(island, true)
	m.run(time.Minute)
	owner.start()
	other.start()
	m.run(10 * time.Second)
	block := owner.claim(2)
	m.routers[5].fetch(block, 1).from(owner, promised)
	if m.run(80 * time.Minute); len(owner.node.Block(block).Heralds) > 0 {
		t.Fatalf("in the island it names %v", owner.node.Block(block).Heralds)
	}
	m.split(island, false)
	m.routers[20].fetch(block, 1).from(owner, promised)
	m.must("it names heralds", 70*time.Minute, func() bool { return len(owner.node.Block(block).Heralds) > 0 })
}

func TestADarkBlockStopsItsDownloadsInAnIslandAndResumesAfter(t *testing.T) {
	t.Parallel()
	const island = 14
	m := newMesh(t, 30, 9).start()
	inside := func(r *router) bool {
		return m.doorOwner(r.node.Guards()[0]).number < island && m.doorOwner(r.node.Entries()[0]).number < island
	}
	ends := slices.DeleteFunc(slices.Clone(m.routers[:island]), func(r *router) bool { return !inside(r) })
	owner, reader := ends[0], ends[1]
	holding := m.holding(m.secret(), 1, 2)
	holding.StayDark = true
	download := reader.fetch(owner.hold(holding), 30<<10)
	m.must("the download begins", promised, func() bool { return download.body.Len() > 0 })
	m.split(island, true)
	m.run(6 * time.Second)
	before := download.body.Len()
	if m.run(10 * time.Second); download.body.Len() > before || download.done() {
		t.Errorf("in the island the download went from %d bytes to %d, with %v", before, download.body.Len(), download.err)
	}
	m.split(island, false)
	download.from(owner, 2*promised)
}
